#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
int cmp(const void*a,const void*b){return *(double*)a>*(double*)b?1:-1;}
#define N 1500
double A[N],B[N];char*buf;aio_context_t c;int f;
void run(char*name,int n,int sz,int flags,int sync,int spin,long base){
 for(int i=0;i<N;i++){struct iocb io[64],*l[64];struct io_event e[64];
  for(int k=0;k<n;k++){io[k]=(struct iocb){.aio_fildes=f,.aio_lio_opcode=IOCB_CMD_PWRITE,.aio_buf=(long)buf,.aio_nbytes=sz,.aio_rw_flags=flags,.aio_offset=base+(base&&k==n-1&&n>1?-base:0)+((long)i*sz+k*(4l<<20))%(200<<20)};l[k]=io+k;}
  double t=now();syscall(SYS_io_submit,c,n,l);struct timespec z={0,0};
  for(int left=n;left>0;)left-=syscall(SYS_io_getevents,c,spin?0:left,left,e,spin?&z:0);
  double u=now();if(sync)fdatasync(f);A[i]=u-t;B[i]=now()-u;}
 qsort(A,N,8,cmp);qsort(B,N,8,cmp);printf("%-26s write p10 %4.0f p50 %4.0f p99 %5.0f  sync p10 %4.0f p50 %4.0f p99 %5.0f\n",name,A[N/10],A[N/2],A[N*99/100],B[N/10],B[N/2],B[N*99/100]);}
int main(int argc,char**v){f=open(v[1],O_CREAT|O_RDWR|O_DIRECT,0600);unlink(v[1]);buf=aligned_alloc(4096,1<<20);for(int i=0;i<1<<20;i++)buf[i]=random();
 for(int i=0;i<210;i++)pwrite(f,buf,1<<20,(long)i<<20);fallocate(f,0,0,1l<<30);fsync(f);syscall(SYS_io_setup,128,&c);
 run("1x4k+sync",1,4096,0,1,0,0);run("1x4k+sync spin",1,4096,0,1,1,0);run("2x4k+sync spin",2,4096,0,1,1,0);run("1x4k dsync spin",1,4096,RWF_DSYNC,0,1,0);run("2x4k dsync spin",2,4096,RWF_DSYNC,0,1,0);
 run("8x4k+sync spin",8,4096,0,1,1,0);run("32x4k+sync spin",32,4096,0,1,1,0);run("1x128k+sync spin",1,131072,0,1,1,0);run("2x4k cold spin",2,4096,0,1,1,256<<20);run("1x128k cold spin",1,131072,0,1,1,512<<20);}
