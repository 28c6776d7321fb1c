#!/usr/bin/env python3
import os,subprocess as s,sys,time,shutil,re
T=os.environ.get('BIN',os.path.dirname(os.path.abspath(__file__))+'/target/release'); D=os.environ.get('DIR','/tmp/sweep')
def load(*a):
    o=s.run([T+'/twinvol-bench','load','nbd://127.0.0.1:23411','--out','/tmp/o',*a],capture_output=True,text=True)
    L=[l for l in o.stdout.splitlines() if l.startswith('|')]
    if len(L)<3: print(o.stdout,o.stderr)
    return dict(zip([c.strip() for c in L[0].split('|')],[c.strip() for c in L[2].split('|')]))
for cfg in sys.argv[1:]:
    env=dict(os.environ,**dict(kv.split('=') for kv in cfg.split(',') if kv))
    os.makedirs(D); k=[]
    for i,n in enumerate('ab'):
        k.append(s.check_output([T+'/twinvol','init',f'{D}/{n}','--volume','v','--node',n,'--size','4TiB','--listen',f'127.0.0.1:{23401+i}','--peer',f'127.0.0.1:{23402-i}','--nbd',f'127.0.0.1:{23411+i}'],stderr=s.DEVNULL,text=True).strip())
        if 'THREADS' in env: open(f'{D}/{n}/twinvol.toml','a').write('disk_engine="threads"\n')
    for i,n in enumerate('ab'): s.run([T+'/twinvol','trust',f'{D}/{n}',k[1-i]],capture_output=True)
    P=[s.Popen([T+'/'+env.get('EXE','twinvol'),'serve',f'{D}/{n}'],env=env,stderr=s.DEVNULL) for n in 'ab']; time.sleep(.4)
    W=['--traffic','skewed'] if 'SKEW' in env else ['--working-set','150000']
    load('--seconds','5','--depth','64',*W); c=load('--seconds','2','--depth','32',*W); b=load('--seconds','2.5',*W)
    print(f"{cfg} sat {c['per second']} | {b['p50 us']} {b['p99 us']} {b['p99.9 us']} | {os.path.getsize(D+'/a/data/blocks')>>20} MiB",flush=True)
    for p in P: p.kill(); p.wait()
    shutil.rmtree(D); os.sync()
