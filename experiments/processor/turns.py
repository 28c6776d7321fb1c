"""Sums up what turns.c has recorded of nodes that were idle for 11 s and then loaded: by role, sleep and first event."""
import glob,struct,sys,collections,os
S=collections.defaultdict(list)
for f in glob.glob('/tmp/turns.*'):
    d=open(f,'rb').read(); os.remove(f); v=[x for x in struct.iter_unpack('5q',d[:4000000]) if x[0]]
    end=v[-1][0]; w=[x for x in v if end-6e6<x[0]<end-1e6]
    role='L' if any(x[3]==5 for x in w) or len({x[3] for x in w})>3 else 'F'
    for name,w in (('load '+role,w),('idle',[x for x in v if v[0][0]+6e6<x[0]<v[0][0]+11e6])):
      cur=None;cpu=0
      for x in w:
        if x[2]!=0 or x[3]!=-1:
            if cur: S[name,cur[0],cur[1]].append((x[0]-cur[2],cur[3],cur[4]))
            sl=x[1]-x[0]
            cur=['cold' if sl>1500 else 'warm' if x[2] else 'nosleep',min(x[3],9) if x[3]<1000 else 'link',x[1],0,x[4]!=cpu]; cpu=x[4]
        elif cur: cur[3]+=1
for k,v in sorted(S.items(),key=str):
    t=sorted(x[0] for x in v); print(k,len(v),'mean %.0f med %d total_ms %.0f looks %.1f moved %.2f'%(sum(t)/len(t),t[len(t)//2],sum(t)/1e3,sum(x[1] for x in v)/len(v),sum(x[2] for x in v)/len(v)))
