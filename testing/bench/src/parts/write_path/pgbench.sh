# Starts PostgreSQL on the NBD URI $1. Then runs pgbench with each line of input as its options, and
# prints the rate, until an empty line. It is the first process of its mount and PID namespaces.
mount -t tmpfs -o mode=755 none /mnt
cd /mnt
mkdir fuse ext4
nbdfuse fuse/disk "$1" >&2 &
until [ -e fuse/disk ]; do kill -0 $!; sleep 0.05; done
mkfs.ext4 -qF -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 fuse/disk
mount -o loop fuse/disk ext4
chown postgres ext4

export PGDATA=/mnt/ext4/db PGHOST=/mnt/ext4 PGDATABASE=postgres
programs=$(ls -dv /usr/lib/postgresql/*/bin | tail -1)
postgres() { setpriv --reuid=postgres --regid=postgres --clear-groups "$programs/$1" "${@:2}" </dev/null; }
postgres initdb --no-sync >/dev/null 2>&1
postgres pg_ctl -sw -l ext4/log -o "-c listen_addresses= -k $PGHOST" start
postgres pgbench -iq -s32 2>/dev/null
postgres psql -qc checkpoint
sync -f ext4

while read -r options && [ "$options" ]; do
    report=$(postgres pgbench -n $options)
    sed -n 's/^tps = \([0-9.]*\).*/\1/p' <<<"$report"
done
postgres pg_ctl -s -m immediate stop
umount ext4
