#!/usr/bin/env python3
"""PostgreSQL: both sides make a parent with one key, and the loser a child of its own that spells it otherwise. No child may go in; the SQL should apply."""
import subprocess as sp, os, shutil, glob, json, sys
B=sorted(glob.glob('/usr/lib/postgresql/*/bin'))[-1]; d='/tmp/pg'
def pg(side,sql,check=True):
    r=sp.run(['setpriv','--reuid=65534','--regid=65534','--clear-groups',B+'/postgres','--single','-F','-D',f'{d}/{side}/db','postgres'],input=sql,text=True,capture_output=True,cwd='/'); e=[l for l in r.stderr.splitlines() if 'ERROR' in l]
    if e: print(side,e)
C=[('int','bigint','7','7','7'),('numeric','int','7.00','7.00','7'),('numeric','numeric','7.0','7.0','7.000'),('float8','int','7','7','7'),('float8','float4','0.5','0.5','0.5'),('float8','numeric','1e20','1e20','1e20'),('float8','float8','0','0',"'-0'"),('text','varchar(9)',"'a'","'a'","'a'"),('text','char(4)',"'a'","'a'","'a'"),('char(4)','text',"'a'","'a'","'a  '"),('char(4)','char(9)',"'a'","'a'","'a'"),('char(4)','varchar',"'a'","'a'","'a '"),('timestamp','date',"'2020-01-01'","'2020-01-01'","'2020-01-01'"),('date','timestamp',"'2020-01-01'","'2020-01-01'","'2020-01-01'"),('timestamptz','date',"'2020-01-01'","'2020-01-01'","'2020-01-01'"),('timestamptz','timestamp',"'2020-01-01'","'2020-01-01'","'2020-01-01'"),('interval','interval',"'1 day'","'1 day'","'24h'"),('interval','time',"'1h'","'1h'","'01:00'"),('citext','citext',"'Äa'","'Äa'","'ÄA'"),('citext','text',"'a'","'a'","'a'"),('dn','dn','7.0','7.0','7.00'),('dn','int','7.0','7.0','7'),('di','bigint','7','7','7'),('numeric','di','7.0','7.0','7'),('numeric(5,2)','numeric(7,4)','7','7','7'),('numeric(5,-2)','int','700','700','700'),('numeric[]','numeric[]',"'{7.0}'","'{7.0}'","'{7}'"),('jsonb','jsonb',"'7.0'","'7.0'","'7'"),('inet','cidr',"'10.0.0.1'","'10.0.0.1'","'10.0.0.1'"),('name','text',"'a'","'a'","'a'"),('text','name',"'a'","'a'","'a'"),('text','"char"',"'a'","'a'","'a'"),('oid','int','4294967295','4294967295','-1'),('numrange','numrange',"'[1,2.0]'","'[1,2.0]'","'[1,2]'"),('db','bool','true','true','true'),('timestamp(0)','timestamp(6)',"'2020-01-01'","'2020-01-01'","'2020-01-01'"),('dc','text',"'a'","'a'","'a '"),('numeric','numeric','0.0','0.0','0'),('numeric','numeric','100','100','100.0'),('money','money','7','7','7'),('varbit','bit(2)',"B'01'","B'01'","B'01'"),('macaddr8','macaddr',"'08:00:2b:01:02:03'","'08:00:2b:01:02:03'","'08:00:2b:01:02:03'")]
if len(sys.argv)>1: C=[('numeric','numeric','7.0','7','7.0')]
shutil.rmtree(d,True); os.makedirs(d+'/base'); os.chown(d+'/base',65534,65534)
sp.run(['setpriv','--reuid=65534','--regid=65534','--clear-groups',B+'/initdb','-N','--wal-segsize=1','-EUTF8','--locale=C.UTF-8',d+'/base/db'],check=True,capture_output=True,cwd='/')
pg('base','create extension citext\ncreate domain dn numeric\ncreate domain di int\ncreate domain db bool\ncreate domain dc char(4)\n'+''.join(f'create table p{i}(k {c[0]} primary key, who text)\ncreate table c{i}(id int primary key, p {c[1]} references p{i})\n' for i,c in enumerate(C)))
for s in 'loser','winner': sp.run(['cp','-a',d+'/base',f'{d}/{s}'])
pg('loser',''.join(f"insert into p{i} values({c[2]},'l')\ninsert into c{i} values(1,{c[4]})\n" for i,c in enumerate(C))); pg('winner',''.join(f"insert into p{i} values({c[3]},'w')\n" for i,c in enumerate(C)))
sp.run([os.environ['THREE'],'pg',d],check=True,timeout=100)
ch=json.load(open(d+'/case/changes.json')); print(len(C),'pairs',len(ch),'changes')
for x in ch:
    if not x['conflict']: print('GOES IN',x['table'],C[int(x['table'].split('.')[-1][1:])],x['after'])
shutil.rmtree(d)
