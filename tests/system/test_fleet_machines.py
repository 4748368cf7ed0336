"""What happens to a fleet's machines in operation: moves, full disks, upgrades and restarts."""

import http.server
import json
import shutil
import socket
import subprocess
import threading
import time

import pytest

from bench_process import FTNAT, wait_until
from fleet_verdict import assert_report_passes
from local_fleet import (MACHINE_TIMEOUT_S, NO_QUARANTINE, SHARDS, create_fleet, edit_file, encode_base64,
                         find_primary, get_machines, kill_process, post_json, read_stored_file,
                         run_failing_command)
from report_checks import IS_QUIET_HOST


def start_fleet(fleet, program=FTNAT):
    """Returns the balanced status."""
    fleet.start_all(program)
    for shard in SHARDS:
        fleet.start_generator(shard)
    return fleet.wait_for_balance()


def create_ring(fleet):
    """Creates s0.ring, through `ftnat up`."""
    (fleet.directory / "idle.toml").write_text(
        'nat = {inside_prefixes = ["100.64.0.0/24"], external_prefixes = ["198.18.0.0/32"]}\n'
        'replication.enabled = false\ndatapath.worker_count = 1\n'
        f'node = [{{name = "a", address = "{fleet.network}.99:7400", metrics_address = ""}}]\n')
    process = fleet.start_process("idle", FTNAT, "up", "--config", "idle.toml")
    wait_until((fleet.directory / "idle-data/a/admin.sock").exists)
    (fleet.directory / "s0.ring").hardlink_to(fleet.directory / "idle.ring")
    process.terminate()
    process.wait(60)


def apply_with_restart(fleet):
    """`apply` refuses to restart a degraded shard, and stores nothing. A stall can cause that."""
    def try_apply():
        result = subprocess.run([FTNAT, "fleet", "apply", "--restart", "--wait=60", "--config=fleet.toml"],
                                cwd=fleet.directory, capture_output=True, text=True, timeout=90)
        if result.returncode == 0:
            return True
        assert "repair it first" in result.stderr and "no answer from" not in result.stderr
        assert not IS_QUIET_HOST, result.stderr
        fleet.wait_for_balance()
        return False
    wait_until(try_apply, 60)


def get_firewall_hits(fleet):
    return wait_until(lambda: find_primary(fleet, "s0"))[1]["firewall_hits"]


def test_a_machine_from_another_fleet_changes_nothing():
    with create_fleet() as staging:
        staging.write_file(machine_count=5)
        start_fleet(staging)
        copy_path = staging.data_directory / "m4/.desired.json"
        copy_with_members = copy_path.read_text()
        staging.run_command("drain", "m4", "--wait", "60")
        wait_until(lambda: '"m4"' not in json.dumps(json.loads(copy_path.read_text())["placement"]))
        copy_without_members = copy_path.read_text()
    with create_fleet() as production:
        before = start_fleet(production)
        moved_directory = production.data_directory / "m4"
        production.write_file(machine_count=5)
        production.run_command("apply")

        moved_directory.mkdir()
        (moved_directory / ".desired.json").write_text(copy_with_members)
        assert "another fleet" in run_failing_command(production, "agent", "--machine", "m4")
        assert (moved_directory / ".desired.json").read_text() == copy_with_members

        (moved_directory / ".desired.json").write_text(copy_without_members)
        catalog_path = moved_directory / ".shards.json"
        catalog_path.write_text(json.dumps({"version": 1, "removal_times_ms": {"staging": 2**63 - 1},
                                            "complete_from_ms": 0, "complete_until_ms": 1}))
        (moved_directory / "s0/retired/audit").mkdir(parents=True)
        (moved_directory / "s0/ftnat.toml").touch()
        production.start_agent("m4")
        wait_until(lambda: '"s0"' in subprocess.getoutput(f"cat {catalog_path}"))
        assert "staging" not in catalog_path.read_text()
        assert not (moved_directory / "s0/retired").exists(), "`lookup` would take it for this fleet's s0"
        archive, = moved_directory.glob(".fleet-*/m4")
        assert (archive / "s0/retired/audit").exists() and "staging" in (archive / ".shards.json").read_text()
        wait_until(lambda: production.network + "." in (moved_directory / ".desired.json").read_text())
        assert read_stored_file(production) == (production.directory / "fleet.toml").read_text()
        after = production.wait_for_balance()
        assert after["machines"]["m4"]["state"] == "up"
        assert all(get_machines(after, shard) == get_machines(before, shard) for shard in SHARDS)


# Puts the wall clock of the agent and the nodes of m0 an hour ahead.
FAST_CLOCK_SOURCE = """
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int offset_s;
__attribute__((constructor)) static void set_offset(int count, char** arguments) {
  for (int index = 0; index < count; ++index)
    if (strcmp(arguments[index], "m0") == 0 || strstr(arguments[index], "/m0/")) offset_s = 3600;
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += offset_s;
  return result;
}
"""


def test_a_fast_clock_does_not_extend_the_shard_catalog():
    with create_fleet() as fleet:
        library = fleet.directory / "fast_clock.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=FAST_CLOCK_SOURCE,
                       text=True, check=True)
        fleet.write_file(machine_count=3)  # Each gets a member.
        fleet.start_process("up", "env", f"LD_PRELOAD={library}", FTNAT, "fleet", "up",
                            "--config", "fleet.toml")
        wait_until(lambda: any(fleet.get_node_status("m0", shard).get("wall_clock_offset_ms", 0) > 3_500_000
                               for shard in SHARDS), 60)
        catalog_path = fleet.data_directory / "m0/.shards.json"
        wait_until(catalog_path.exists)
        wait_until(lambda: abs(json.loads(catalog_path.read_text())["complete_until_ms"] / 1000
                               - time.time()) < 600)


def test_full_disks_delay_neither_a_rule_nor_a_replacement():
    with create_fleet() as fleet:
        fleet.start_all()
        for shard in SHARDS:
            fleet.start_generator(shard)
        status = fleet.wait_for_balance()
        # The controller is among these machines, and so is the primary of s0.
        paths = [f"{machine}/.desired.json" for machine in status["machines"]]
        paths += [f"{machine}/s0/ftnat.toml" for machine in get_machines(status, "s0")]
        for path in paths:
            (fleet.data_directory / f"{path}.tmp").symlink_to("/dev/full")

        rule = '{action = "deny", sources = ["192.0.2.0/24"]}, '
        rule_index = fleet.shard_tables.count("[[firewall.rule]]")
        edit_file(fleet, 'name = "s0"\n',
                  f'name = "s0"\nfirewall.rule = [{rule * rule_index}{{action = "deny"}}]\n')
        fleet.run_command("apply")
        wait_until(lambda: str(rule_index) in get_firewall_hits(fleet))
        wait_until(lambda: "No space left" in fleet.get_status()["shards"]["s0"]["reason"])

        lost_machine = next(name for name in get_machines(status, "s0") if name != status["controller"])
        kill_process(fleet.read_pid(f"agent-{lost_machine}"))
        wait_until(lambda: all(member["machine"] != lost_machine and member["is_caught_up"]
                               for member in fleet.get_status()["shards"]["s0"]["members"]))


def test_agents_start_nodes_after_their_program_is_replaced():
    with create_fleet() as fleet:
        program = fleet.directory / "ftnat"
        shutil.copy(FTNAT, program)
        machine = get_machines(start_fleet(fleet, program), "s0")[0]
        # The nodes must be of the agent's release, which their peers run.
        program.unlink()
        shutil.copy("/bin/false", program)
        kill_process(fleet.get_node_status(machine, "s0")["pid"])
        wait_until(lambda: fleet.get_node_status(machine, "s0").get("role") in ("replica", "primary"))


def test_a_shard_grows_its_table_and_keeps_its_connections():
    with create_fleet() as fleet:
        fleet.start_all()
        generators = [fleet.start_generator(shard, "--report", f"{shard}.json") for shard in SHARDS]
        fleet.wait_for_traffic("s0")
        machines = fleet.wait_for_balance()["machines"]
        other_pids = fleet.find_node_pids(machines, ["s1"])
        edit_file(fleet, 'name = "s0"\n', 'name = "s0"\nnat.max_connections = 50000\n')
        fleet.run_command("apply", "--wait", "80")
        for machine in get_machines(fleet.wait_for_balance(), "s0"):
            assert fleet.get_node_status(machine, "s0")["table_capacity"] == 50000
        assert fleet.find_node_pids(machines, ["s1"]) == other_pids
        generators[0].terminate()
        generators[0].wait(60)
        report = json.loads((fleet.directory / "s0.json").read_text())
        assert report["probed_connections"] > 3000 and not any(report["violations"].values())
        assert_report_passes(report)


def test_a_shard_and_its_gateway_turn_encryption_on():
    with create_fleet() as fleet:
        edit_file(fleet, 'name = "s0"\n', 'name = "s0"\ntunnel.encrypt_frames = false\n')
        edit_file(fleet, 'name = "s0"\n', 'name = "s0"\ndatapath.ring_file = "s0.ring"\n')
        create_ring(fleet)
        fleet.start_all()
        gateway = fleet.start_process("s0", FTNAT, "fleet", "gateway", "--config=fleet.toml", "--shard=s0")
        fleet.start_generator("s1")
        fleet.wait_for_balance()
        edit_file(fleet, "tunnel.encrypt_frames = false\n", "")
        gateway.terminate()
        gateway.wait(60)
        wait_until(lambda: not fleet.get_status()["is_protected"])
        (fleet.directory / "isolated.toml").write_text((fleet.directory / "fleet.toml").read_text().replace(
            ':23790"]', ':23799"]\nkey_file = "fleet.key"\ndata_directory = "fleet-data"'))
        gateway = fleet.start_process("s0", FTNAT, "fleet", "gateway", "--config=isolated.toml", "--shard=s0")
        fleet.wait_for_balance()
        assert "repair it first" in run_failing_command(fleet, "apply", "--restart")
        gateway.terminate()
        gateway.wait(60)
        wait_until(lambda: not fleet.get_status()["is_protected"])
        fleet.start_process("s0", FTNAT, "fleet", "gateway", "--config=fleet.toml", "--shard=s0")
        before = fleet.wait_for_balance()
        apply_with_restart(fleet)
        # A shard serves only once its gateway has accepted the primary.
        shard = fleet.wait_for_balance()["shards"]["s0"]
        assert shard["epoch"] > before["shards"]["s0"]["epoch"]
        member_file = fleet.data_directory / shard["primary"] / "s0/ftnat.toml"
        assert "encrypt_frames = true" in member_file.read_text()


def test_a_removed_shards_gateway_closes_its_port_until_the_shard_returns():
    with create_fleet(*NO_QUARANTINE) as fleet:
        def is_listening():
            with socket.socket() as connection:
                return connection.connect_ex((f"{fleet.network}.100", 7500)) == 0
        edit_file(fleet, 'name = "s0"\n', 'name = "s0"\ndatapath.ring_file = "s0.ring"\n')
        create_ring(fleet)
        fleet.start_all()
        fleet.start_process("s0", FTNAT, "fleet", "gateway", "--config=fleet.toml", "--shard=s0")
        fleet.start_generator("s1")
        fleet.wait_for_balance()
        assert is_listening()
        text = (fleet.directory / "fleet.toml").read_text()
        edit_file(fleet, text[text.index('[[shard]]\nname = "s0"'):text.index('[[shard]]\nname = "s1"')], "")
        fleet.run_command("apply")
        wait_until(lambda: not is_listening())
        (fleet.directory / "fleet.toml").write_text(text)
        fleet.run_command("apply", "--wait", "60")
        fleet.wait_for_balance()


def test_apply_with_wait_fails_if_no_shard_enforces_the_file():
    with create_fleet() as fleet:
        fleet.start_etcd()
        assert "not in force on s0" in run_failing_command(fleet, "apply", "--wait", "1")
        fleet.run_command("apply")
        with socket.create_server((f"{fleet.network}.2", 7001)), pytest.raises(subprocess.TimeoutExpired):
            command = fleet.start_process("apply", FTNAT, "fleet", "apply", "--config", "fleet.toml")
            command.wait(MACHINE_TIMEOUT_S + 1)


def test_an_agent_authenticates_to_etcd_again_when_its_token_ends():
    with create_fleet() as fleet:
        url = fleet.start_etcd("--bcrypt-cost=4")

        def call_auth(method, token="", **members):
            return post_json(f"{url}/v3/auth/{method}", members, {"Authorization": token} if token else {})
        for name in ("root", "ftnat"):
            call_auth("user/add", name=name, password="password", options={})
            call_auth("role/add", name=name)
            call_auth("user/grant", user=name, role=name)
        call_auth("role/grant", name="ftnat", perm={
            "permType": "READWRITE", "key": encode_base64("/ftnat/"), "range_end": encode_base64("/ftnat0")})
        call_auth("enable")
        assert "set fleet.etcd_user" in run_failing_command(fleet, "status")
        edit_file(fleet, "[fleet]\n", '[fleet]\netcd_user = "ftnat"\netcd_password_file = "password"\n')
        (fleet.directory / "password").write_text("wrong\n")
        assert "invalid user ID or password" in run_failing_command(fleet, "status")
        (fleet.directory / "password").write_text("password\n")
        fleet.run_ftnat("keygen", "fleet.key")
        fleet.run_command("apply")
        fleet.start_agent("m0")
        wait_until(lambda: fleet.get_status()["machines"]["m0"]["state"] == "up")
        # This ends every token.
        call_auth("disable", call_auth("authenticate", name="root", password="password")["token"])
        call_auth("enable")
        time.sleep(MACHINE_TIMEOUT_S + 1)
        wait_until(lambda: fleet.get_status()["controller"] == "m0")


def test_a_client_certificate_may_come_from_an_intermediate_authority():
    with create_fleet() as fleet:
        host = f"{fleet.network}.100"

        def issue_certificate(name, issuer, extension):
            signer = ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key"] if issuer else []
            subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                            "-nodes", "-subj", f"/O={name}", "-addext", extension, *signer,
                            "-keyout", f"{name}.key", "-out", f"{name}.crt"], cwd=fleet.directory, check=True)
            return (fleet.directory / f"{name}.crt").read_text()
        issue_certificate("root", None, "keyUsage=keyCertSign")
        issue_certificate("server", "root", f"subjectAltName=IP:{host}")
        intermediate = issue_certificate("intermediate", "root", "keyUsage=keyCertSign")
        client = issue_certificate("client", "intermediate", "extendedKeyUsage=clientAuth")
        (fleet.directory / "client.crt").write_text(client + intermediate)
        url = f"https://{host}:23790"
        fleet.start_etcd(f"--listen-client-urls={url}", f"--advertise-client-urls={url}",
                         "--client-cert-auth", "--trusted-ca-file=root.crt", "--cert-file=server.crt",
                         "--key-file=server.key")
        edit_file(fleet, f'["http://{host}:23790"]', f"""["{url}"]
etcd_ca_file = "root.crt"
etcd_certificate_file = "client.crt"
etcd_key_file = "client.key"
""")
        fleet.run_command("apply", "--wait", "0")


def test_a_disabled_json_gateway_is_named():
    with create_fleet() as fleet:
        fleet.start_etcd("--enable-grpc-gateway=false")
        assert "enable-grpc-gateway: true" in run_failing_command(fleet, "status")


def test_a_refused_common_name_is_named():
    class RefusingGateway(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_error(400, explain="CommonName of client sending a request against gateway")

    with create_fleet() as fleet:
        with http.server.HTTPServer((f"{fleet.network}.100", 23790), RefusingGateway) as server:
            threading.Thread(target=server.handle_request, daemon=True).start()
            assert "etcd_certificate_file without one" in run_failing_command(fleet, "status")
