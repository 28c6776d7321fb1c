import subprocess,re,collections,sys
C=collections.Counter
out=subprocess.run('perf script -i /tmp/ps -F comm,tid,cpu,time,event,trace',shell=True,capture_output=True,text=True).stdout
wake={};cur={};delays=C();dt=C();issue={};rq=collections.defaultdict(list);sync={};syncs=[];fl=[];on=collections.defaultdict(C);since={}
nm=lambda c:re.sub(r'[-/:]?\d+H?','',c)
for l in out.split('\n'):
    m=re.match(r'\s*(.*?)\s+(-?\d+)\s+\[(\d+)\]\s+([\d.]+):\s+\w+:(\w+): (.*)',l)
    if not m: continue
    comm,tid,cpu,t,e,r=m.groups();t=float(t)*1e6
    if e=='sched_waking':
        wake.setdefault(re.search(r' pid=(\d+)',r)[1],t)
    elif e=='sched_switch':
        m=re.match(r'prev_comm=(.*) prev_pid=(\d+).*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)',r)
        pc,pp,st,nc,np=m.groups()
        w=wake.pop(np,None); wake.pop(pp,None)
        if st[0]=='R' and pp!='0': wake[pp]=t
        if w and t-w>500: k=(nm(nc),nm(pc),'31' if cpu=='031' else '');delays[k]+=1;dt[k]+=t-w
    elif e=='block_rq_issue':
        f=r.split();issue[(f[1][0] ,f[4] if 'F'!=f[1][0] else 0)]=(t,int(f[2]))
    elif e=='block_rq_complete':
        f=r.split();k=(f[1][0],f[3] if 'F'!=f[1][0] else 0)
        if k in issue: a,b=issue.pop(k);rq[k[0]+('big' if b>32768 else '')].append((t-a,b))
    elif e=='ext4_sync_file_enter': sync[tid]=t
    elif e=='ext4_sync_file_exit' and tid in sync: rq['fsync'].append((t-sync.pop(tid),0))
for k,n in delays.most_common(8): print('wait',k,n,int(dt[k]/n))
for k,v in sorted(rq.items()):
    v.sort();print(k,len(v),'KB',sum(x[1] for x in v)//len(v)//1024,[int(v[int(len(v)*q)][0]) for q in(.5,.9,.99,.999)])
