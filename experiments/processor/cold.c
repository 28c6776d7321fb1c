// cold STRIDE COUNT HUGE SLEEP_US: a chain of jumps over COUNT lines, STRIDE apart, in random order
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
int cmp(const void*a,const void*b){return *(double*)a>*(double*)b?1:-1;}
int main(int c,char**v){long stride=atol(v[1]),n=atol(v[2]),huge=atol(v[3]),sl=atol(v[4]),seq=c>5;
 char*m=mmap(0,64<<20,7,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);m=(char*)(((long)m+(2<<20))&~((2L<<20)-1));
 if(huge)madvise(m,32<<20,MADV_HUGEPAGE);memset(m,0x90,stride*n+4096);
 long*o=malloc(n*8);for(long i=0;i<n;i++)o[i]=i*stride+(stride>64?rand()%(stride/64)*64:0);
 if(!seq)for(long i=n-1;i>0;i--){long j=rand()%(i+1),t=o[i];o[i]=o[j];o[j]=t;}
 for(long i=0;i<n;i++){char*p=m+o[i];if(i==n-1)*p=0xc3;else{*p=0xe9;int d=o[i+1]-o[i]-5;memcpy(p+1,&d,4);}}
 double a[100],b[100];for(int i=0;i<100;i++){usleep(sl);now();double t=now();((void(*)())(m+o[0]))();double u=now();usleep(50);now();double w=now();((void(*)())(m+o[0]))();a[i]=u-t;b[i]=now()-w;}
 qsort(a,100,8,cmp);qsort(b,100,8,cmp);printf("stride %5ld n %ld huge %ld seq %ld: cold %.1f us (%.0f ns each), after 50us %.1f\n",stride,n,huge,seq,a[50],a[50]*1e3/n,b[50]);}
