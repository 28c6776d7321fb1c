// With LD_PRELOAD, records each epoll_wait of a node in /tmp/turns.PID, for turns.py.
#define _GNU_SOURCE
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <sys/mman.h>
#include <fcntl.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
#include <sched.h>
static long now(){struct timespec t;clock_gettime(CLOCK_REALTIME,&t);return t.tv_sec*1000000+t.tv_nsec/1000;}
static long*m,n;
int epoll_wait(int f,struct epoll_event*e,int c,int t){
 if(!m){char p[99];sprintf(p,"/tmp/turns.%d",getpid());int d=open(p,O_RDWR|O_CREAT,0600);ftruncate(d,4<<20);m=mmap(0,4<<20,3,MAP_SHARED|MAP_POPULATE,d,0);close(d);}
 long a=now();int r=syscall(SYS_epoll_pwait,f,e,c,t,0,8);
 if(n<500000){m[n++]=a;m[n++]=now();m[n++]=t;m[n++]=r>0?(long)e[0].data.u64:-1;m[n++]=sched_getcpu();}
 return r;}
