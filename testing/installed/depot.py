"""A depot, set up as the guide says, and what the scenarios ask of it."""

import json
from concurrent.futures import ThreadPoolExecutor

from guests import Guest, until
from till import ADDRESS, Till, stored_sales

SET = f"twinvol service set depot --mount /srv/depot --mkdir --start postgresql --address {ADDRESS}/24"
DATABASE = "postgresql@15-main"


class Depot:
    def __init__(self, image, work, file_system="ext4"):
        self.file_system = file_system
        self.guests = self.a, self.b = Guest("a", image, work), Guest("b", image, work)
        self.till = self.token = None

    def on_both(self, act):
        with ThreadPoolExecutor() as pool:
            return list(pool.map(act, self.guests))

    def other(self, guest):
        return self.b if guest is self.a else self.a

    def install(self, package):
        def prepare(guest):
            guest.power_on()
            guest.await_boot()
            # Or each command would start a session manager, which is slow under emulation.
            guest.run("sed -i /pam_systemd/d /etc/pam.d/*")
            with package.open() as file:
                guest.run("cat >/root/twinvol.deb; dpkg -i /root/twinvol.deb", stdin=file)
            guest.run("""
                mkfs.ext4 -q -L twinvol-depot /dev/vdb
                echo 'LABEL=twinvol-depot /var/lib/twinvol/depot/data ext4 nofail,x-systemd.before=twinvol@depot.service 0 2' >>/etc/fstab
                systemctl daemon-reload; mount --mkdir /var/lib/twinvol/depot/data; systemctl stop postgresql postgresql@15-main""")

        self.on_both(prepare)
        self.token = self.a.run("""
            twinvol init /var/lib/twinvol/depot --volume depot --node a --size 2GiB \
                --listen 0.0.0.0:7788 --peer b.example:7788 --nbd unix:/run/twinvol/depot.sock >&2
            twinvol invite depot""")
        self.b.run(f"twinvol join /var/lib/twinvol/depot {self.token}")
        self.await_state("connected")

    def open(self):
        self.a.run(f"""
            twinvol service set depot --mount /srv/depot --mkdir --address {ADDRESS}/24 --format {self.file_system}
            twinvol service start depot
            cp -a /var/lib/postgresql/15/main /srv/depot/pg""")
        for guest in self.guests:
            guest.run(f"""
                pg_conftool set data_directory /srv/depot/pg; pg_conftool set listen_addresses '*'
                echo 'host all all all trust' >>/etc/postgresql/15/main/pg_hba.conf
                {SET}; sync""")
        self.a.run("""twinvol service start depot
            cd /; sudo -u postgres psql -c 'create table sales (number bigint primary key)'""")
        self.till = Till()

    def status(self, guest):
        """Empty while its daemon does not answer."""
        return json.loads(guest.attempt("twinvol status depot --json").stdout or "{}")

    def service(self, guest):
        return (self.status(guest).get("service") or {}).get("state")

    def alarms(self, guest):
        return {finding["id"] for finding in self.status(guest).get("findings", [])}

    def audited(self, guest, step):
        entries = map(json.loads, guest.run("cat /var/lib/twinvol/depot/audit.log").splitlines())
        return [entry for entry in entries if entry.get("step") == step]

    def await_state(self, state):
        until(f"both say {state}", lambda: all(self.status(it).get("state") == state for it in self.guests))

    def await_sales(self, till=None, seconds=180):
        till = till or self.till
        earlier = len(till.sales)
        until("the till sells", lambda: len(till.sales) > earlier + 5, seconds)

    def settle(self):
        """Waits until all is well and checks every sale. Returns the seller and the standby."""
        self.await_sales()
        self.await_state("connected")

        def roles():
            states = self.on_both(self.service)
            return set(states) == {"serving", "standby"} and self.guests[states.index("serving")]

        seller = until("one node serves, and the other stands by", roles)
        self.other(seller).run(f"! mountpoint -q /srv/depot && ! pgrep -x postgres && ! ip address | grep {ADDRESS}")
        self.check_sales(self.till.confirmed())
        return seller, self.other(seller)

    def check_sales(self, confirmed):
        missing = confirmed - until("the database answers", stored_sales)
        assert not missing, f"{len(missing)} confirmed sales are missing, such as {min(missing)}"
