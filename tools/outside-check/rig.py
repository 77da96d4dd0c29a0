"""A real deployment, set up by the documented commands.

Each node is a process with its own folder, network namespace and clock.
Names: c coordinator, k concentrator, m ledger member, a auditor, e member of the auditor's etcd, b broker,
w auditor's worker on a machine of its own, h host or real `hushgrid home`.
"""

import collections
import contextlib
import fcntl
import json
import os
import pickle
import random
import re
import shutil
import signal
import ssl
import statistics
import struct
import subprocess
import threading
import time
from pathlib import Path

import internals
import psutil
from clients import ETCD, HTTP, MQTT, Clients

PORT, NATS = 22500, 22200
NO_TLS = "behind_tls_proxy = true\n"  # only the check's own clients are on its network
UNCHECKED = "unchecked = true\n"
USUAL_GENERATOR_KW = 10_000  # the rating that `enroll` gives
HOME = """host = "node.toml"
[mqtt]
host = "10.99.0.1"
port = %d
home = "%s"
[devices.base]
includes = []
[devices.solar]
peak_kw = 6
[devices.battery]
capacity_kwh = 13.5
max_kw = 5
"""
LISTS = "acts api reads confirms mqtt saved_bids audit logs exits clocks faults expected overloaded"
now = time.time


def sh(*args, check=True, **more):
    done = subprocess.run([str(a) for a in args], capture_output=True, text=True, **more)
    if check and done.returncode:
        raise RuntimeError(f"{args}: {done.stdout}{done.stderr}")
    return done


class Disk:
    """An ext4 of one node's own, which can lose all that was not synced."""

    def __init__(self, image, at):
        self.image, self.at = image, at
        sh(
            "mkfs.ext4",
            "-q",
            "-b4096",
            "-m0",
            "-N20000",
            "-Jsize=16",
            "-Elazy_journal_init=1",
            image,
            "1500M",
        )
        self.mount()
        (at / "lost+found").rmdir()

    def mount(self):  # Periods are short here, so the kernel's own flushing is slowed to match.
        sh("mount", "-o", "loop,commit=300,noinit_itable,discard", self.image, self.at)

    def sync(self):
        sh("sync", "-f", self.at)

    def lose_power(self):
        fd = os.open(self.at, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without flushing the journal
        os.close(fd)
        for _ in range(200):
            if not sh("umount", self.at, check=False).returncode:
                return
            time.sleep(0.05)
        raise RuntimeError(f"{self.at} stays busy")

    def fill(self):
        with (self.at / "filler").open("ab", 0) as file:
            for step in (1 << 26, 1 << 20, 1 << 12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)

    def free(self):
        (self.at / "filler").unlink()


class Node:
    def __init__(self, rig, name, ip, command, source, config):
        self.rig, self.name, self.role, self.ip, self.source = rig, name, name[0], ip, source
        self.dir = rig.out / "machines" / name
        self.dir.mkdir(parents=True)
        self.disk = Disk(rig.out / "disks" / name, self.dir) if rig.disks and self.role != "b" else None
        shutil.copytree(source, self.dir, dirs_exist_ok=True)
        self.config, self.data = self.dir / config, self.dir / "data"
        self.args, self.cmd = [*command, self.config], None
        self.process, self.wanted, self.broker, self.serving_at = None, False, None, 0.0
        self.busy, self.is_rotten = threading.Lock(), False
        if rig.deadline > rig.period:  # `init` refuses that, but a config may say it
            self.config.write_text(
                re.sub(r"deadline_s = .*", f"deadline_s = {rig.deadline:.1f}", self.config.read_text())
            )
        self.knob = rig.out / "feeds" / f"{name}.knob"
        self.knob.write_bytes(bytes(16))
        self.env = (
            {"SHIM": str(self.knob), "LD_PRELOAD": str(rig.out / "shim.so")} if self.role in "ckah" else {}
        )
        self.memory, self.disks_lost = rig.out / "feeds" / f"{name}.run", 0
        self.memory.mkdir(0o700)
        self.env["RUNTIME_DIRECTORY"] = str(self.memory)
        sh(
            "sh",
            "-ec",
            f"""ip netns add {name}; ip link add name v{name} type veth peer name eth0 netns {name}
            ip link set v{name} master br0 up; ip -n {name} addr add {ip}/24 dev eth0
            ip -n {name} link set eth0 up; ip -n {name} link set lo up""",
        )

    def reboot(self):
        """Its folder in memory is lost."""
        shutil.rmtree(self.memory)
        self.memory.mkdir(0o700)

    def _turn(self, at, seconds):
        with self.knob.open("r+b") as file:
            file.seek(at)
            file.write(struct.pack("q", int(seconds * 1e9)))

    def clock(self, ahead_s):
        self.rig.history["clocks"].append((now(), self.name, ahead_s))
        self._turn(0, ahead_s)

    def fsync_takes(self, seconds):
        self._turn(8, seconds)

    def copy(self, *files, source=None):
        for name in files:
            shutil.copy((source or self.source) / name, self.dir / "new")
            (self.dir / "new").replace(self.dir / name)
        if self.disk:
            self.disk.sync()

    def copy_keys(self):
        names = ("node.key", "node.crt", "broker.jwt", "ledger-client.pem")
        self.copy(*(name for name in names if (self.source / name).exists()))

    def start(self):
        self.wanted = True
        if self.process and self.process.poll() is None:
            return
        self.process = subprocess.Popen(
            [
                "nice",
                "-n10",
                "nsenter",
                f"--net=/run/netns/{self.name}",
                *map(str, [*(self.cmd or [self.rig.bin]), *self.args]),
            ],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            process_group=0,
            env=os.environ | self.env,
        )
        self.rig.spawn(self._follow, self.process)

    def _follow(self, process):
        rig, text = self.rig, ""
        with (rig.out / "logs" / self.name).open("ab", 0) as log:
            for line in process.stdout:
                for moment, words in internals.LEADER_SAYS.items() if self.role == "c" else ():
                    if words in line:
                        rig.leader = self
                        while rig.waiting[moment]:
                            rig.waiting[moment].pop().set()
                if found := internals.JOINED_BROKER.search(line):
                    self.broker = next((b for b in rig.B if b.ip == found[1].decode()), None)
                text = line.decode(errors="replace").strip()
                log.write(f"[{(now() - rig.t0) / rig.period:.3f}] ".encode() + line)
                rig.history["logs"].append((now(), self.name, text))
        code = process.wait()
        if not hasattr(process, "ended_by"):  # as systemd would: Restart=always, RestartSec=2
            rig.history["exits"].append((now(), self.name, code, None, text[-300:]))
            time.sleep(2)
            if self.wanted and self.process is process:
                self.start()

    def family(self):
        try:
            return [
                psutil.Process(self.process.pid),
                *psutil.Process(self.process.pid).children(recursive=True),
            ]
        except (psutil.Error, AttributeError):
            return []

    def signal(self, number):
        """To the node and all that it started."""
        if self.process and self.process.poll() is None:
            if number == signal.SIGKILL:
                self.process.send_signal(signal.SIGSTOP)  # at once, and its children can still be found
            else:
                self.process.send_signal(number)
            for each in self.family():
                with contextlib.suppress(psutil.Error):
                    each.send_signal(number)

    def kill(self):
        self.wanted = False
        if self.process:
            self.process.ended_by = "SIGKILL"
            self.signal(signal.SIGKILL)
            self.process.wait()

    def terminate(self):
        self.wanted, process = False, self.process
        if process.poll() is None:
            process.ended_by, age_s = "SIGTERM", now() - psutil.Process(process.pid).create_time()
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(30)  # the systemd units allow that long
            if age_s > 5:  # before that, Python may still be importing
                self.rig.history["exits"].append((now(), self.name, process.poll(), "SIGTERM", ""))
            self.kill()

    def pause(self):
        self.signal(signal.SIGSTOP)

    def wake(self):
        self.signal(signal.SIGCONT)

    def said(self, words, since=0):
        return [
            text
            for t, name, text in list(self.rig.history["logs"])
            if name == self.name and t >= since and words in text
        ]


class Network:
    """Cuts and loss between nodes, which may overlap. The clients' own paths are never cut."""

    def __init__(self):
        self.rules, self.lock = [], threading.Lock()
        sh(
            "sh",
            "-ec",
            """mkdir -p /run/netns; mount -t tmpfs x /run/netns; ip link set lo up
            ip link add br0 type bridge; ip addr add 10.99.0.1/24 dev br0; ip link set br0 up""",
        )

    def drop(self, senders, receivers, both=True, percent=100):
        """Returns a function that mends it."""
        a, b = ("{ " + ", ".join(n.ip for n in nodes) + " }" for nodes in (senders, receivers))
        share = f"numgen random mod 100 < {percent} " if percent < 100 else ""
        rule = "".join(f"ip saddr {x} ip daddr {y} {share}drop; " for x, y in [(a, b), (b, a)][: 1 + both])
        self._change(lambda: self.rules.append(rule))
        return lambda: self._change(lambda: rule in self.rules and self.rules.remove(rule))

    def mend_all(self):
        self._change(self.rules.clear)

    def _change(self, edit):
        with self.lock:
            edit()
            chain = "chain c { type filter hook forward priority 0; " + "".join(self.rules) + "}"
            sh("nft", "-f", "-", input=f"flush ruleset\ntable bridge f {{ {chain}; }}\n")


class Rig:
    def __init__(
        self,
        repo,
        out,
        seed,
        period=10.0,
        deadline=8.0,
        fleet=((30, 1),) * 5 + ((30, 0), (0, 1)),
        real=2,
        brokers=3,
        auditors=3,
        etcd=True,
        disks=False,
        consensus="tree",
        standing=(),
        unsealed=(),
        levels=(0.3, 0.6, 1, 1, 1.5, 4),
        min_homes=100,
        lead_in=25,
        old=False,
        connection=None,
        cell_hosts=0,
        equipment=(),
        prepare=id,
    ):
        """`fleet`: (homes, generators) of each host.

        `real`: one-home hosts on MQTT. `standing`: hosts whose bids name no interval.
        `unsealed`: others whose bids have no checks.
        `connection`: the grid's terms, or else it is an island. `cell_hosts`: a cell's usual size. With it
        come a second pair of brokers and two concentrators. `equipment`: a class of equipment.py for each
        further real home. `prepare` is given the rig just before its nodes start.
        """
        self.repo, self.out, self.seed, self.period, self.deadline = repo, out, seed, period, deadline
        self.disks, self.levels, self.direct, self.grid = disks, levels, not brokers, out / "grid"
        self.bin = str((Path(os.environ["OLD"]).resolve() if old else repo) / ".venv/bin/hushgrid")
        self.random, self.waiting = random.Random(seed), collections.defaultdict(list)
        self.tls, self.H, self.B, self.K, self.W = {}, [], [], [], []
        self.authority_lock = threading.RLock()
        self.cap = round(6.5 * sum(h for h, _ in fleet) / sum(g for _, g in fleet))
        self.t0 = now() + lead_in
        phase = float(os.environ.get("PHASE", 0))  # lanes clear in turn
        self.t0 = round(self.t0 + (phase * period - self.t0) % min(period, 60), 2)
        self.history = {
            "seed": seed,
            "period": period,
            "deadline": deadline,
            "t0": self.t0,
            "hosts": {},
            "retired": {},
            "seen": {},
            "feeds": {},
            "altered_host": False,
            "min_homes": min_homes,
            "connection": connection,
            "ranges": collections.defaultdict(list),
        }
        self.history |= {k: [] for k in LISTS.split()}
        for name in ("logs", "feeds", "disks"):
            (out / name).mkdir(parents=True)
        for name in ("feeds", "disks"):
            sh("mount", "-t", "tmpfs", "x", out / name)
        sh("cc", "-shared", "-fPIC", "-O2", "-w", "-o", out / "shim.so", Path(__file__).with_name("shim.c"))
        self.net = Network()

        def ips(first, count):
            return [f"10.99.0.{first + i}" for i in range(count)]

        def flags(flag, addresses, port):
            return [x for ip in addresses for x in (flag, f"{ip}:{port}")]

        def nodes(role, addresses, config="node.toml", letter=None):
            return [
                Node(self, f"{letter or role[0]}{i}", ip, [role], self.grid / f"nodes/{role}-{i}", config)
                for i, ip in enumerate(addresses)
            ]

        self.M, ledger_flags = self._etcd("m", ips(20, 3), "--etcd") if etcd else ([], [])
        self.E, log_flags = self._etcd("e", ips(50, 3), "--auditor-etcd") if auditors > 1 else ([], [])
        # Each coordinator gets its own key to the ledger.
        ledger_flags = ledger_flags[: ledger_flags.index("--etcd-cert")] if etcd else []
        c, a, b = ips(10, 3 if etcd else 1), ips(30, auditors), ips(40, brokers)
        self.hushgrid(
            "init",
            self.grid,
            "--period-s",
            period,
            "--deadline-s",
            min(deadline, period),
            "--first-gate-at",
            self.t0,
            "--min-homes",
            min_homes,
            *flags("--coordinator", c, PORT),
            *flags("--auditor", a, PORT),
            *flags("--broker", b, NATS),
            *["--direct"] * self.direct,
            *(
                [f"--{k.replace('_', '-')}={v}" for k, v in connection.items()]
                if connection
                else ["--island"]
            ),
            *["--cell-hosts", cell_hosts] * bool(cell_hosts),
            *["--ledger", "etcd"] * etcd,
            *ledger_flags,
            *log_flags,
        )
        k, second_pair = ips(60, 2 * bool(cell_hosts)), ips(40 + brokers, 2 * bool(cell_hosts))
        if second_pair:
            self.authority("brokers", *(f"{ip}:{NATS}" for ip in second_pair))
        for ip in k:
            self.authority("concentrator", "--address", f"{ip}:{PORT}")
        for i, (homes, generators) in enumerate(fleet):
            self.enroll(
                homes, generators, feed="standing" if i in standing else "window", seals=i not in unsealed
            )
        for _ in range(real):
            self.enroll(1, feed="mqtt")
        self.equipment = [kind() for kind in equipment]
        for house in self.equipment:
            house.install(self, self.enroll(1 - house.is_generator, int(house.is_generator), feed="mqtt"))
            self.history["hosts"][house.host.i]["devices"] = house.devices.count("[devices.")
        self.C, self.A, self.K = (
            nodes("coordinator", c),
            nodes("auditor", a),
            nodes("concentrator", k, letter="k"),
        )
        self.B = nodes("broker", b + second_pair, "nats.conf")
        for node in self.C + self.A[:1]:
            text = node.config.read_text().replace("[tuning]", f'[tuning]\nconsensus = "{consensus}"')
            node.config.write_text(f'{text}\n[http]\n{NO_TLS * (not old)}listen = "0.0.0.0:{HTTP}"\n')
            node.token = self.token(node, "me", *["--role", "operator"] * (node.role == "c"))
        for member in self.M:
            member.copy("coordinators.crt", source=self.grid)
        prepare(self)
        self.push()
        self.leader = self.C[0]
        self.clients = Clients(self)
        for house in self.equipment:
            self.spawn(house.run)
        for node in self.everyone:
            if node.disk:
                node.disk.sync()
            node.start()

    is_old = property(lambda self: not self.bin.startswith(f"{self.repo}/.venv/"))
    everyone = property(lambda self: self.M + self.E + self.B + self.W + self.A + self.C + self.K + self.H)

    def _etcd(self, role, ips, flag):
        folder = self.out / f"etcd-{role}"
        self.hushgrid("ledger", "init", folder, *(f"{ip}:{ETCD}" for ip in ips))
        ca, cert, key = (
            folder / "client" / name for name in ("ledger-authority.crt", "ledger.crt", "ledger.key")
        )
        self.tls[role] = ssl.create_default_context(cafile=ca)
        self.tls[role].load_cert_chain(cert, key)
        members = [
            Node(self, f"{role}{i}", ip, ["ledger", "member"], folder / f"member-{i}", "member.toml")
            for i, ip in enumerate(ips)
        ]
        urls = [x for ip in ips for x in (flag, f"https://{ip}:{ETCD}")]
        return members, [*urls, f"{flag}-ca", ca, f"{flag}-cert", cert, f"{flag}-key", key]

    def enroll(self, homes, generators=0, feed="window", seals=True):
        i = len(self.H)
        ip = f"10.99.0.{100 + i}"
        address = ["--address", f"{ip}:{PORT}"] * self.direct
        rating = ["--generator-rating-kw", self.cap] * (self.cap > USUAL_GENERATOR_KW)
        self.authority(
            "host", *address, "--rating-kw=100", "--homes", homes, "--generators", generators, *rating
        )
        host = Node(self, f"h{i}", ip, ["host"], self.grid / f"nodes/host-{i}", "node.toml")
        agents = [line.split(",")[:2] for line in (host.dir / "agents.csv").read_text().split()[1:]]
        host.i, host.feed, host.real, host.spoil = i, feed, feed == "mqtt", None
        host.seals, host.damage = seals and feed != "standing", None
        host.homes, host.gens = (
            [int(a) for a, role in agents if (role == "home") == is_home] for is_home in (True, False)
        )
        if host.real:
            (host.dir / "home.toml").write_text(HOME % (MQTT, host.name))
            (host.dir / "home.toml").chmod(0o600)
            host.args = ["home", host.dir / "home.toml"]
        else:  # The gateway is another machine, so its file outlives this one's disk.
            (host.dir / "bids").mkdir(exist_ok=True)
            (host.dir / "bids/bids.csv").symlink_to(self.out / "feeds" / f"{host.name}.csv")
            if not (host.seals or self.is_old):
                host.config.write_text(UNCHECKED + host.config.read_text())
        self.history["hosts"][i] = {
            "homes": host.homes,
            "gens": host.gens,
            "at": now(),
            "cap": self.cap,
            "feed": feed,
            "devices": 3,
            "levels": self.levels,
        }
        self.H.append(host)
        return host

    def hushgrid(self, *args, check=True):
        return sh(self.bin, *args, check=check, timeout=120)

    def authority(self, *args):
        with self.authority_lock:
            return self.hushgrid("enroll", self.grid, *args).stdout

    def token(self, node, *args):
        return self.hushgrid("token", node.config, *args).stdout.split()[0]

    def push(self):
        for node in self.C:
            node.copy("directory.signed", source=self.grid)

    def spawn(self, work, *args):
        """An exception in any thread makes the lane an ERROR: see run.py."""
        thread = threading.Thread(target=work, args=args, daemon=True)
        thread.start()
        return thread

    # Time.

    def gate(self, interval):
        return self.t0 + interval * self.period

    def interval(self):
        return int((now() - self.t0) // self.period)

    def until(self, t):
        time.sleep(max(0, t - now()))

    def at_gate(self, plus=0.0):
        self.until(self.gate(int((now() - self.t0 - plus) // self.period) + 1) + plus)

    def wait_for(self, moment, limit_s=None):
        """'now', 'before' a gate, 'clearing', a total is 'opened', or a key of LEADER_SAYS.

        Returns whether it came.
        """
        limit_s = limit_s or 3 * self.period
        if moment in internals.LEADER_SAYS:
            self.waiting[moment].append(event := threading.Event())
            return event.wait(limit_s)
        if moment == "opened":
            self.at_gate(0.02)
            return self.clients.await_opening(self.interval(), min(limit_s, self.deadline))
        if moment != "now":
            self.at_gate({"before": -0.3, "clearing": self.clearing_s() / 3}[moment])
        return True

    def clearing_s(self):
        """Returns how long a clearing usually takes, up to 0.6 s, so that a blow can fall within one."""
        records = [r for r in list(self.clients.records.values()) if r["status"] == "fresh"]
        usual_s = statistics.median([r["committed_at"] - r["gate_closed_at"] for r in records] or [0.6])
        return min(max(usual_s, 0.03), 0.6)

    # Telling.

    def note(self, *words):
        print(f"[{(now() - self.t0) / self.period:.2f}]", *words, flush=True)

    def expect(self, promise, holds, what):
        """A check that only the lane can make."""
        self.history["expected"].append((now(), promise, bool(holds), what))

    def settle(self, since, limit_s=45, away=()):
        """Waits for a fresh record with everyone in it, and for every etcd member to serve."""
        gone = {a for host in away for a in host.homes + host.gens}
        while now() < since + limit_s:
            recent = [
                r
                for r in list(self.clients.records.values())
                if r["status"] == "fresh" and r["gate_closed_at"] >= since
            ]
            whole = any(
                len(set(r["left_out"]) - gone - set(self.history["retired"])) <= 0.004 * r["homes_enrolled"]
                for r in recent
            )
            if whole and all(m.serving_at > max(since, now() - 3) for m in self.M + self.E):
                return True
            time.sleep(0.1)
        return False

    def trace(self, since):
        """For each record: seconds to commit and /-agents left out, or why it is stale."""
        records = [r for _, r in sorted(self.clients.records.items()) if r["committed_at"] > since - 0.3][:40]
        return " ".join(
            f"{r['committed_at'] - r['gate_closed_at']:.1f}" + f"/-{len(r['left_out'])}" * bool(r["left_out"])
            if r["status"] == "fresh"
            else r["reason"].upper()
            for r in records
        )

    def finish(self):
        history, config = self.history, self.C[0].config
        self.net.mend_all()
        if self.clients.records:
            self.at_gate(0.6 * self.period)
        history["end"], history["feeds"] = now(), dict(history["feeds"])
        self.clients.stop()
        self.hushgrid("ledger", "export", config, "--out", self.out / "ledger.jsonl", check=False)
        lines = (
            (self.out / "ledger.jsonl").read_text().splitlines()
            if (self.out / "ledger.jsonl").exists()
            else []
        )
        history["ledger"] = [json.loads(line) for line in lines]
        log = self.hushgrid("auditor-log", self.A[0].config, "--first", 0, "--json").stdout
        history["last_audit"] = [json.loads(line) for line in log.splitlines()]
        history["directory"] = (self.grid / "directory.signed").read_bytes()
        history["verify"] = self.hushgrid("ledger", "verify", config, check=False).returncode
        history["stored"] = self.clients.stored_hashes()
        for node in self.everyone:
            node.kill()
        (self.out / "history.pickle").write_bytes(pickle.dumps(history))
        for node in self.M + self.E:
            shutil.rmtree(node.data, ignore_errors=True)
