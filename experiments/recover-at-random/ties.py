#!/usr/bin/env python3
"""Random parents and children of unlike types. Each child names the row that it means; after recover's SQL it must still meet that row."""
import sys, os, random, sqlite3, subprocess as sp, shutil, json, time, collections
THREE=os.environ['THREE']
TYPES=['INTEGER','INT','TEXT','REAL','NUMERIC','BLOB','','TEXT COLLATE NOCASE','TEXT COLLATE RTRIM','VARCHAR(9)','DATE','NUMERIC COLLATE NOCASE']
def spell(R,k):
    return R.choice([f'{k}',f'{k}',f'{k}',f"'{k}'",f"'{k}'",f"'00{k}'",f'{k}.0',f"'{k}.0'",f"' {k}'",f"'{k} '",f"'{k}e0'",f"'r{k}'",f"'R{k}'",f"'r{k} '",f'{k}.5',f"'{k}.5'",f"'{k}.50'",f"x'3{k}'",f'{k}e15',f'{k}000000000000000',f"'{k}000000000000000'",f'900719925474099{k}',f'900719925474099{k}.0',f'{k}e20',f"'{k}.0e+20'",f'-{k}.0',f"'+{k}'",f'0.{k}+0.2',f'{k}e-7', f'{k}234567890123456789',f'{k}234567890123456789.0', f'{k}e18', f'{k}000000000000000000'])
def one(seed):
    R=random.Random(seed); d=f'/tmp/ties{seed}'; shutil.rmtree(d,True); os.makedirs(d+'/base'); os.chmod(d,0o755)
    n=R.choice([2,3]); schema=[]; parent={}
    for t in range(n):
        ty=R.choice(TYPES); style=R.choice(['pk','pk','uniq','wo'])
        cols=[f'k {ty} PRIMARY KEY NOT NULL' if style!='uniq' else f'k {ty} UNIQUE NOT NULL', 'uid TEXT'+' PRIMARY KEY'*(style=='uniq'),'n INT', 'puid TEXT']
        if t or R.random()<.3:
            parent[t]=R.randrange(t) if t and R.random()<.85 else t
            cols.append(f'p {R.choice(TYPES)} REFERENCES t{parent[t]}(k) '+R.choice(['','ON DELETE CASCADE','ON DELETE SET NULL']))
        schema.append(f'CREATE TABLE t{t} ({", ".join(cols)}){" WITHOUT ROWID"*(style=="wo")};')
    def op(side):
        c=sqlite3.connect(f'{d}/{side}/db',isolation_level=None); c.execute('pragma foreign_keys=on'); c.execute('pragma synchronous=off'); return c
    def rows(c): return {(t,r[1]):tuple(map(repr,r)) for t in range(n) for r in c.execute(f'select * from t{t}')}
    def meets(c):
        "uid of each child whose key does not lead to the row that it meant: that row is removed, and the database says who dangles"
        c.execute('pragma foreign_keys=off'); wrong=[('dangles',r) for r in c.execute('pragma foreign_key_check')]
        for t,p in parent.items():
            for uid,puid in c.execute(f'select uid,puid from t{t} where p is not null').fetchall():
                if uid==puid: continue
                c.execute('begin'); c.execute(f'delete from t{p} where uid is not ? and uid is not ?',(puid,uid if p==t else puid)); c.execute(f'delete from t{t} where uid<>? and uid is not ?',(uid,puid)); c.execute(f'update t{t} set p=null where uid<>?',(uid,))
                if c.execute(f'pragma foreign_key_check(t{t})').fetchall(): wrong.append((t,uid,puid))
                c.execute('rollback')
        c.execute('pragma foreign_keys=on'); return wrong
    log=collections.defaultdict(list)
    def whom(c,t,uid):
        c.execute('pragma foreign_keys=off'); p=parent[t]; found=None
        for (u,) in c.execute(f'select uid from t{p}').fetchall():
            c.execute('begin'); c.execute(f'update t{t} set p=null where uid<>?',(uid,)); c.execute(f'delete from t{p} where uid=? and uid<>?',(u,uid))
            if c.execute(f'pragma foreign_key_check(t{t})').fetchall(): found=u
            c.execute('rollback')
        c.execute('pragma foreign_keys=on'); return found or uid
    def do(c,side,s):
        try: k=c.execute(s).rowcount
        except sqlite3.Error: return False
        if k: log[side].append(s+';')
        return k
    def work(c,side,count,keys):
        for i in range(count):
            t=R.randrange(n); uid=f'{side[0]}{i}'; us=[u for (u,) in c.execute(f'select uid from t{t}')]; x=R.random()
            if x<.6 or not us or side=='base':
                if not do(c,side,f"insert into t{t}(k,uid,n) values ({spell(R,R.choice(keys))},'{uid}',0)"): continue
            elif x<.75: do(c,side,f"delete from t{t} where uid='{R.choice(us)}'"); continue
            elif x<.87: do(c,side,f"update t{t} set n=n+{R.randint(1,2)} where uid='{R.choice(us)}'"); continue
            else: uid=R.choice(us)
            if t in parent:
                for _ in range(150):
                    if do(c,side,f"update t{t} set p={spell(R,R.choice([1,2,3,4,5]))} where uid='{uid}'"): do(c,side,f"update t{t} set puid='{whom(c,t,uid)}' where uid='{uid}'"); break
    c=op('base'); c.executescript('\n'.join(schema)); work(c,'base',R.choice([3,10]),[1,2,3]); B=rows(c); c.close(); V={}
    for side in 'loser','winner':
        shutil.copytree(d+'/base',f'{d}/{side}'); c=op(side); work(c,side,R.choice([4,10,25]),[4,5]); V[side]=rows(c); pre=meets(c); c.close()
        if pre: shutil.rmtree(d); return 'skipped'
    r=sp.run([THREE,'sq',d],capture_output=True,text=True,timeout=60,env=os.environ|dict(TMPDIR='/tmp')); bad=None
    if r.returncode: bad='recover fails '+r.stderr[-300:]
    else:
        ch=json.load(open(d+'/case/changes.json')); L=V['loser']
        want={k for k in set(B)|set(L) if B.get(k)!=L.get(k)}; got={(int(x['table'][-1]),y['uid']) for x in ch for y in (x['before'],x['after']) if y}
        r=sp.run(['sqlite3',d+'/winner/db'],stdin=open(d+'/case/changes.sql'),capture_output=True,text=True)
        c=op('winner'); A=rows(c); w=meets(c); c.close(); exp=dict(V['winner'])
        for x in ch:
            STAT[x['reason'] if x['conflict'] else 'applied']+=1
            if not x['conflict']:
                k=(int(x['table'][-1]),(x['after'] or x['before'])['uid']); exp.pop(k,0)
                if k in L: exp[k]=L[k]
        if want!=got: bad=f'list {want^got}'
        elif r.returncode: bad='sql fails '+r.stderr.strip()[:120]
        elif w: bad=f'WRONG PARENT {w}'
        elif exp!=A: bad=f'WRONG ROWS {set(exp.items())^set(A.items())}'
    if bad: print(seed,bad,flush=True)
    if len(sys.argv)<3: print(*schema,*[s+': '+'\n  '.join(l) for s,l in log.items()],open(d+'/case/changes.json').read(),sep='\n')
    shutil.rmtree(d); return 'bad' if bad else 'ok'
STAT=collections.Counter(); s=int(sys.argv[1])
for seed in range(s,s+int((sys.argv+[1])[2])): STAT['run '+one(seed)]+=1
print(STAT)
