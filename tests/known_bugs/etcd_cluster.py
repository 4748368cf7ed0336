"""Three etcd members for fleet_lab, one on each of ETCD_HOSTS, optionally with TLS and a password."""
import json
import os
import subprocess

from fleet_lab import ETCD_HOSTS, run_shell, wait_until


class EtcdCluster:
    """Replaces fleet.start_etcd. Member i is the process "etcd{i}"."""

    def __init__(self, fleet, uses_tls=False, uses_password=False, client_subject=None):
        self.fleet, self.uses_password = fleet, uses_password
        self.urls = [f"{'https' if uses_tls else 'http'}://{host}:2379" for host in ETCD_HOSTS]
        self.server_options, self.client_options = [], []
        fleet.local_settings["etcd_endpoints"] = self.urls
        fleet.start_etcd = self.start_members
        if uses_tls:
            self.create_certificate("ca", "/CN=ca")
            self.create_certificate("server", "/CN=etcd")
            self.server_options += ["--cert-file=server.pem", "--key-file=server.key"]
            self.client_options += ["--cacert=ca.pem"]
            fleet.local_settings["etcd_ca_file"] = str(fleet.directory / "ca.pem")
        if client_subject:
            self.create_certificate("client", client_subject)
            self.server_options += ["--client-cert-auth", "--trusted-ca-file=ca.pem"]
            self.client_options += ["--cert=client.pem", "--key=client.key"]
            fleet.local_settings.update(
                etcd_certificate_file=str(fleet.directory / "client.pem"),
                etcd_key_file=str(fleet.directory / "client.key"),
            )
        if uses_password:
            (fleet.directory / "password").write_text("test-password\n")
            fleet.local_settings.update(etcd_user="nat", etcd_password_file=str(fleet.directory / "password"))

    def create_certificate(self, name, subject):
        addresses = ",".join(f"IP:{host}" for host in ETCD_HOSTS)
        issuer = "" if name == "ca" else f"-CA ca.pem -CAkey ca.key -addext subjectAltName={addresses}"
        run_shell(
            f"cd {self.fleet.directory} && openssl req -x509 -newkey rsa:2048 -nodes -subj {subject} "
            f"-keyout {name}.key -out {name}.pem {issuer} 2>/dev/null"
        )

    def start_member(self, index):
        peer_urls = [f"http://{host}:2380" for host in ETCD_HOSTS]
        self.fleet.start_process(
            f"etcd{index}",
            "etcd",
            f"--name=e{index}",
            f"--data-dir=/run/etcd{index}",
            *self.server_options,
            f"--listen-client-urls={self.urls[index]}",
            f"--advertise-client-urls={self.urls[index]}",
            f"--listen-peer-urls={peer_urls[index]}",
            f"--initial-advertise-peer-urls={peer_urls[index]}",
            "--initial-cluster=" + ",".join(f"e{peer}={url}" for peer, url in enumerate(peer_urls)),
        )

    def run_etcdctl(self, *arguments):
        return subprocess.run(
            ["etcdctl", "--endpoints", ",".join(self.urls), *self.client_options, *arguments],
            cwd=self.fleet.directory,
            env={"PATH": os.environ["PATH"]},
            capture_output=True,
            text=True,
        )

    def start_members(self):
        for index in range(3):
            self.start_member(index)
        wait_until(lambda: self.run_etcdctl("endpoint", "health").returncode == 0)
        if not self.uses_password:
            return
        for command in (
            "user add root:test-password",
            "user grant-role root root",
            "role add nat",
            "role grant-permission nat --prefix readwrite /ftnat/",
            "user add nat:test-password",
            "user grant-role nat nat",
            "auth enable",
        ):
            self.run_etcdctl(*command.split()).check_returncode()
        self.client_options.append("--user=root:test-password")

    def find_leader_index(self):
        for entry in json.loads(self.run_etcdctl("endpoint", "status", "-w", "json").stdout):
            if entry["Status"].get("leader") == entry["Status"]["header"]["member_id"]:
                return self.urls.index(entry["Endpoint"])
