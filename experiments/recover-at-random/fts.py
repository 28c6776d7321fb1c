#!/usr/bin/env python3
"""Random virtual indexes. After recover's SQL each search must find exactly the rows that have the word."""
import sys, os, random, sqlite3, subprocess as sp, shutil, json, collections
W='york leeds hull bath ely'.split()
def one(seed):
    R=random.Random(seed); c=R.choice; d=f'/tmp/fts{seed}'; shutil.rmtree(d,True); os.makedirs(d+'/base'); os.chmod(d,0o755)
    key=c(['INTEGER PRIMARY KEY','INTEGER PRIMARY KEY','TEXT PRIMARY KEY','INT PRIMARY KEY']); m=c(['fts3','fts4','fts5','fts5','rtree']); how=c(['ext','ext','own','own','none','view','bykey']) if m in('fts4','fts5') else c(['own','bykey']) if m=='fts3' else 'own'
    part=c(['','','vis']); by=c(['trig','trig','trig','app','chain']); gen=R.random()<.2; rid='id' if key.startswith('INT') and R.random()<.7 else 'rowid'; F=c(['f','"F x"','s_fts','[s_idx]'])
    col='g' if gen else 'body'
    S=[f"create table s(id {key} not null, body text, vis int, seat int {c(['','unique'])} {', g as (body) '+c(['virtual','stored']) if gen else ''});"]
    if how=='view': S.append(f"create view v as select {rid} as rowid, {col} from s {'where vis'*bool(part)};")
    opt={'ext':", content='s'"+(f", content_rowid='id'" if m=='fts5' and rid=='id' else ''),'view':", content='v'",'none':", content=''",'own':'','bykey':', k'}[how]
    if m=='fts4' and how=='ext': rid='rowid'
    if m=='fts4' and how=='none': return 'skipped'
    S.append(f"create virtual table {F} using {m}(id,lo,hi);" if m=='rtree' else f"create virtual table {F} using {m}({col}{opt}{c(['',', detail=none',', columnsize=0',', prefix=2']) if m=='fts5' else ''});")
    w=lambda r:f"{r}.vis" if part else '1'
    def add(r,fr=''):
        if m=='rtree': return f"insert into {F} select {r}.{rid}, unicode({r}.{col}), unicode({r}.{col}) {fr or 'where'} {w(r)};"
        return (f"insert into {F}({col},k) select {r}.{col}, 'k'||{r}.id" if how=='bykey' else f"insert into {F}(rowid,{col}) select {r}.{rid},{r}.{col}")+f" {fr or 'where'} {w(r)};"
    def rem(r,fr=''):
        if m=='fts5' and how in('ext','view','none'): return f"insert into {F}({F},rowid,{col}) select 'delete',{r}.{rid},{r}.{col} {fr or 'where'} {w(r)};"
        return f"delete from {F} where "+(f"k in (select 'k'||{r}.id" if how=='bykey' else f"rowid in (select {r}.{rid}")+f" {fr or 'where'} {w(r)});"
    if by!='app':
        x="insert into log values(random());" if by=='chain' else ''; S.insert(0,'create table log(n int primary key);'); of=c(['',' of body, vis, id'])
        S+=[f"create trigger ai after insert on s begin {add('new')} {x} end;",f"create trigger bd before delete on s begin {rem('old')} end;",f"create trigger bu before update{of} on s begin {rem('old')} end;",f"create trigger au after update{of} on s begin {add('new')} end;"]
    log=[]
    def work(side,n):
        db=sqlite3.connect(f'{d}/{side}/db',isolation_level=None); db.execute('pragma synchronous=off')
        if side=='base': db.executescript('\n'.join(S))
        for _ in range(n):
            i=R.randrange(1,25); fr=f"from s where id='{i}' and"; q=c([f"insert into s(id,body,vis,seat) values({i},'{c(W)}',{c([1,1,1,0])},{R.randrange(60)})"]*3+[f"delete from s where id='{i}'",f"update s set body='{c(W)}' where id='{i}'",f"update s set vis=1-vis where id='{i}'",f"update s set seat={R.randrange(60)} where id='{i}'"])
            try: db.executescript('begin;'+(rem('s',fr)+q+';'+add('s',fr) if by=='app' else q+';')+'commit;'); log.append(side+' '+q)
            except sqlite3.IntegrityError: db.execute('rollback')
        db.close()
    def stale(side):
        db=sqlite3.connect(f'{d}/{side}/db'); out=[]
        for x in W:
            got=sorted(str(r[0]) for r in db.execute(f"select id from {F} where lo={ord(x[0])}" if m=='rtree' else f"select {'substr(k,2)' if how=='bykey' else 'rowid'} from {F} where {F} match '{x}'")); want=sorted(str(r[0]) for r in db.execute(f"select {'id' if how=='bykey' else rid} from s where body='{x}' and {w('s')}"))
            if got!=want: out.append((x,got,want))
        return out
    try:
        work('base',c([0,5,20]))
        for s in 'loser','winner': shutil.copytree(d+'/base',f'{d}/{s}'); work(s,c([1,3,15])); assert not stale(s)
    except Exception as e: shutil.rmtree(d); return 'skipped'
    r=sp.run([os.environ['THREE'],'sq',d],capture_output=True,text=True,timeout=60,env=os.environ|dict(TMPDIR='/tmp')); bad=None
    if r.returncode: bad='recover fails '+r.stderr[-300:]
    else:
        ch=json.load(open(d+'/case/changes.json')); gaps=json.load(open(d+'/case/case.json')).get('gaps')
        for x in ch: STAT[x['reason'] if x['conflict'] else 'applied']+=1
        r=sp.run(['sqlite3',d+'/winner/db'],stdin=open(d+'/case/changes.sql'),capture_output=True,text=True)
        if r.returncode: bad='sql fails '+r.stderr.strip()[:120]
        elif x:=stale('winner'): bad=f"STALE gaps={len(gaps)} conflicts={sum(y['conflict'] for y in ch)} {x[:1]}"
    if bad: print(seed,m,how,by,part,rid,key,bad,flush=True)
    if len(sys.argv)<3: print(*S,*log,open(d+'/case/summary.txt').read(),open(d+'/case/changes.sql').read(),sep='\n')
    shutil.rmtree(d); return 'bad' if bad else 'ok'
STAT=collections.Counter(); s=int(sys.argv[1])
for seed in range(s,s+int((sys.argv+[1])[2])): STAT['run '+one(seed)]+=1
print(STAT)
