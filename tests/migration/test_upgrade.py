"""Real nodes open the data directories that each release wrote, and answer as that release did."""
import json
import os
import random
import shutil
import signal
import struct
from datetime import datetime, timezone
from pathlib import Path

import pytest
import xxhash

from frames import INSIDE
from local_group import NODE_NAMES, SECOND_POLICY, SUBSCRIBERS, WAIT_TIMEOUT_S, LocalGroup, wait_until
from make_fixtures import COLLECTOR_HOST, COLLECTORS, DROP_TIMEOUT_S, copy_data_directories
from syslog_collector import SyslogCollector

FIXTURES = Path(__file__).parents[1] / "fixtures"
VERSIONS = ["version1", "version2", "version3", "version4"]
SIZE_OFFSET = 8
VERSION_OFFSET = 12
INCARNATIONS_OFFSET = 48
POOL_KEYS = ["addresses", "total_blocks", "used_blocks", "draining_addresses", "draining_blocks"]


def create_group(fixture, directory, collectors=()):
    copy_data_directories(FIXTURES / fixture, directory)
    return LocalGroup(os.environ["FTNAT"], directory, SECOND_POLICY, collectors)


def read_expected(fixture):
    return json.loads((FIXTURES / fixture / "expected.json").read_text())


def read_state_files(directory):
    return {path.name: path.read_bytes() for path in (directory / "state").iterdir()}


def describe_usage(subscriber, keys):
    """Omits what changes without traffic: the spare blocks, and the time until an empty block's release.
    The drops are not part of the state."""
    omitted_keys = ("spare_blocks", "drops", "absent_nodes")
    return {key: subscriber[key] for key in keys if key not in omitted_keys} | {
        "blocks": [block | {"released_in_s": "released_in_s" in block} for block in subscriber["blocks"]]}


def separate_spare_blocks(state, expected):
    """0.2.0 lists a spare block as used once a recovery has quarantined it. Each must still be owned."""
    for subscriber, expected_subscriber in zip(state["subscribers"], expected["subscribers"]):
        spare_blocks = [(block["external_address"], block["first_port"], 0)
                        for block in subscriber["spare_blocks"]]
        expected_subscriber["blocks"] = [
            block for block in expected_subscriber["blocks"]
            if (block["external_address"], block["first_port"], block["used_ports"]) not in spare_blocks]
    keys = ["used_blocks", "draining_blocks"]
    missing_count = sum(expected["pool"][key] - state["pool"][key] for key in keys)
    assert 0 <= missing_count <= state["pool"]["spare_blocks"]
    expected["pool"] |= {key: state["pool"][key] for key in keys}


def count_packets(state):
    return sum(subscriber[direction]["packets"]
               for subscriber in state["subscribers"] for direction in ("outbound", "inbound"))


def check_state(group, expected, may_drain=False):
    """With may_drain, each new primary may move a few random spare blocks off the draining address."""
    state = group.describe_state()
    if may_drain:
        moved_count = expected["pool"]["draining_blocks"] - state["pool"]["draining_blocks"]
        assert 0 <= moved_count <= expected["pool"]["draining_blocks"] // 4  # Most are in quarantine.
        state["pool"]["draining_blocks"] += moved_count
    assert [row[:-1] for row in state["connections"]] == [row[:-1] for row in expected["connections"]]
    for row, expected_row in zip(state["connections"], expected["connections"]):
        assert row[-1] == pytest.approx(expected_row[-1], abs=WAIT_TIMEOUT_S), row
    for subscriber, expected_subscriber in zip(state["subscribers"], expected["subscribers"], strict=True):
        assert describe_usage(subscriber, expected_subscriber) == describe_usage(
            expected_subscriber, expected_subscriber)
    assert [state["pool"][key] for key in POOL_KEYS] == [expected["pool"][key] for key in POOL_KEYS]
    assert state["firewall_hits"] == expected["firewall_hits"]


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("stop_kind", ["clean-stop", "crash"])
def test_directories_open_whole(version, stop_kind, tmp_path):
    fixture = f"{version}/{stop_kind}"
    expected = read_expected(fixture)
    with create_group(fixture, tmp_path) as group:
        group.start_nodes()
        if stop_kind == "crash":
            group.recover_group()
        if fixture == "version2/crash":
            separate_spare_blocks(group.describe_state(), expected)
        check_state(group, expected)
        for name in NODE_NAMES:
            assert "migrated" in (tmp_path / f"{name}.log").read_text()
            old_names = set(read_state_files(FIXTURES / fixture / name)) - {"audit-cursor"}
            wait_until(lambda: old_names.isdisjoint(os.listdir(tmp_path / name / "state")), "their removal")
            for endpoint, wall_time, answer in expected["lookups"]:
                assert group.look_up(name, endpoint, wall_time) == answer, (name, endpoint, wall_time)
        # The records from before the migration and those since form one history.
        now = datetime.now(timezone.utc).isoformat("T", "milliseconds")
        endpoint, _, answer = expected["lookups"][0]
        for name in NODE_NAMES:
            wait_until(lambda: group.look_up(name, endpoint, now) == answer, f"certain lookup on {name}")
        packet_count = count_packets(expected)
        for side, packet, translation in expected["packets"]:
            timeout_s = WAIT_TIMEOUT_S if translation else DROP_TIMEOUT_S
            assert group.translate_packet(side, packet, timeout_s) == translation, packet
            if translation:  # A hairpin counts twice.
                packet_count += (side == INSIDE) + (translation[1].split(":")[0] in SUBSCRIBERS)

        # A packet is counted after it has left.
        wait_until(lambda: count_packets(group.describe_state()) == packet_count, f"{packet_count} counts")
        # Each replica has replayed those packets on the state that it migrated, and the new files open too.
        state = group.describe_state()
        for name in NODE_NAMES.replace(group.wait_for_primary(), ""):
            group.run_command("switchover", "--to", name)
            check_state(group, state, may_drain=version >= "version3")
        group.stop_nodes(signal.SIGTERM)
        group.start_nodes()
        check_state(group, state, may_drain=version >= "version3")
        for name in NODE_NAMES:
            assert "discarding the state" not in (tmp_path / f"{name}.log").read_text()


@pytest.mark.parametrize("version", VERSIONS)
def test_a_node_alone_writes_the_events_of_its_old_log_to_its_audit_trail(version, tmp_path):
    endpoint, wall_time, answer = read_expected(f"{version}/crash")["lookups"][-1]
    with create_group(f"{version}/crash", tmp_path) as group:
        if version != "version1":  # Its trail was written before the crash.
            max((tmp_path / "b" / "audit").glob("*.audit")).unlink()
        assert group.look_up("b", endpoint, wall_time)[1] == []
        group.start_nodes(names="b")
        wait_until(lambda: group.get_status("b"), "status")
        group.stop_nodes(signal.SIGKILL)
        assert group.look_up("b", endpoint, wall_time)[1] == answer[1] != []


def test_the_file_matches_a_migrated_policy_before_the_first_election(tmp_path):
    with create_group("version4/clean-stop", tmp_path) as group:
        group.start_nodes(names="b")
        wait_until(lambda: group.get_status("b").get("table_entries"), "loaded state")
        # The end of this error shows that a comparison has seen the loaded state.
        path = group.config_path
        text = path.read_text()
        path.write_text("[nat")
        wait_until(lambda: group.get_status("b").get("config_mismatch"), "error of the file")
        path.write_text(text)
        wait_until(lambda: group.get_status("b").get("config_mismatch") == "", "match of the file")


@pytest.mark.parametrize("version", VERSIONS)
def test_a_read_only_disk_is_migrated_in_memory(version, tmp_path):
    fixture = f"{version}/clean-stop"
    with create_group(fixture, tmp_path) as group:
        for name in "ab":
            shutil.rmtree(tmp_path / name / "state")
        group.start_nodes(names="ab")
        group.start_nodes(names="c", launcher=[
            "unshare", "--map-root-user", "--mount", "sh", "-c",
            'for path in "$0"/state "$0"/audit; do mount --bind -o ro "$path" "$path"; done && exec "$@"',
            tmp_path / "c"])
        group.recover_group()
        wait_until(lambda: group.get_status("a").get("can_take_over"), "replica")
        assert "migrated only in memory" in (tmp_path / "c.log").read_text()
        for side, packet, translation in read_expected(fixture)["packets"][:20]:
            timeout_s = WAIT_TIMEOUT_S if translation else DROP_TIMEOUT_S
            assert group.translate_packet(side, packet, timeout_s) == translation, packet


@pytest.mark.parametrize("stop_kind", ["clean-stop", "crash"])
def test_the_due_events_of_version4_are_exported(stop_kind, tmp_path):
    fixture = f"version4/{stop_kind}"
    # Keeps parallel tests apart.
    host = ".".join(["127", *(str(random.randrange(100, 255)) for _ in range(3))])
    collectors = [address.replace(COLLECTOR_HOST, host) for address in COLLECTORS]
    with create_group(fixture, tmp_path, collectors) as group, SyslogCollector(collectors[1]) as collector:
        for path in tmp_path.glob("*/export-state"):
            body = path.read_bytes()[SIZE_OFFSET:].replace(COLLECTOR_HOST.encode(), host.encode())
            path.write_bytes(struct.pack("<Q", xxhash.xxh3_64_intdigest(body)) + body)
        group.start_nodes()
        if stop_kind == "crash":
            group.recover_group()
        due_events = {event for event, in read_expected(fixture)["due_events"]}
        assert len(due_events) > 50
        wait_until(lambda: due_events <= set(collector.events), "export of the due events")


def test_a_power_loss_before_the_first_new_snapshot_keeps_the_state_of_version4(tmp_path):
    fixture = "version4/clean-stop"
    with create_group(fixture, tmp_path) as group:
        group.start_nodes()
        check_state(group, read_expected(fixture))
        directories = {name: tmp_path / name / "state" for name in NODE_NAMES}
        wait_until(lambda: all(any(path.glob("*.log")) for path in directories.values()), "log on each disk")
        group.stop_nodes(signal.SIGKILL)
        # The new log and the owner file stay, and the clean stop has been used.
        for name, directory in directories.items():
            for path in directory.glob("*.snapshot"):
                path.unlink()
            for path in [*(FIXTURES / fixture / name / "state").glob("*.snapshot"),
                         FIXTURES / fixture / name / "state" / "audit-cursor"]:
                shutil.copy(path, directory)
        group.start_nodes()
        group.recover_group()  # Without a reboot, the run record takes this for a rollback.
        for side, packet, translation in read_expected(fixture)["packets"]:
            if translation:
                assert group.translate_packet(side, packet, WAIT_TIMEOUT_S) == translation, packet


def test_the_nodes_of_version4_can_be_reordered_during_the_upgrade(tmp_path):
    with create_group("version4/clean-stop", tmp_path) as group:
        settings, *nodes = group.config_path.read_text().split("[[node]]")
        group.config_path.write_text("[[node]]".join([settings, *nodes[1:], nodes[0]]))
        group.start_nodes()
        check_state(group, read_expected("version4/clean-stop"))


@pytest.mark.parametrize("fixture", ["version1/clean-stop", "version4/clean-stop", "version4/crash"])
def test_the_first_primary_logs_the_keys_that_the_old_format_lacks(fixture, tmp_path):
    def explain(protocol):
        return group.send_request(group.wait_for_primary(), command="explain", protocol=protocol,
                                  inside="100.64.0.200", remote="198.18.0.1")[0]

    with create_group(fixture, tmp_path) as group:
        # The file also lacks a rule of the state, which no start may apply.
        policy = SECOND_POLICY.split("rule = ")[0] + 'rule = [{action = "deny", protocol = "gre"}]\n'
        group.write_config('max_tcp_mss = 65535\npairing = "preferred"\nmax_udp_ports_per_subscriber = 77\n'
                           + policy)
        group.start_nodes()
        if fixture.endswith("crash"):
            group.recover_group()
        for name in [None, *NODE_NAMES.replace(group.wait_for_primary(), "")]:
            if name:
                group.run_command("switchover", "--to", name)
            assert explain("gre").get("reason") == "firewall_denied"
            assert explain("esp")["is_allowed"]
            text = group.run_command("show-config").stdout
            for line in ["max_tcp_mss = 65535", 'pairing = "preferred"', "max_udp_ports_per_subscriber = 77",
                         '"25-26"']:
                assert line in text


@pytest.mark.parametrize("has_old_release_run", [True, False])
def test_a_second_upgrade_from_version4_resumes_if_the_old_release_has_run(has_old_release_run, tmp_path):
    fixture = "version4/clean-stop"
    with create_group(fixture, tmp_path) as group:
        if has_old_release_run:  # The first upgrade begins at an earlier state of the same group.
            for name in NODE_NAMES:
                (tmp_path / name / "state/clean-stop").unlink()
                max((tmp_path / name).glob("state/*.snapshot")).unlink()
        group.start_nodes()
        if has_old_release_run:
            group.recover_group()
        group.wait_for_primary()
        group.stop_nodes(signal.SIGTERM)
    for path in tmp_path.iterdir():  # The run records stay.
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    with create_group(fixture, tmp_path) as group:
        group.start_nodes()
        wait_until(lambda: all(map(group.get_status, NODE_NAMES)), "status")
        for name in NODE_NAMES:
            log = (tmp_path / f"{name}.log").read_text()
            assert ("lacks batches that this node has synced" in log) != has_old_release_run
        if has_old_release_run:
            check_state(group, read_expected(fixture))


def test_a_state_of_version4_opens_whole_under_a_lower_limit(tmp_path):
    with create_group("version4/clean-stop", tmp_path) as group:
        text = group.config_path.read_text()
        group.config_path.write_text(text.replace("max_connections = 5000", "max_connections = 20"))
        group.start_nodes()
        # Within a second, this group moves some spare blocks off the draining address.
        check_state(group, read_expected("version4/clean-stop"), may_drain=True)


@pytest.mark.parametrize("setting, replacement", [("100.64.0.0/24", "100.64.0.0/23"),
                                                  ("max_connections = 5000", "max_connections = 20")])
def test_a_state_of_version4_that_does_not_fit_yields_to_the_running_group(setting, replacement, tmp_path):
    with create_group("version4/clean-stop", tmp_path) as group:
        group.config_path.write_text(group.config_path.read_text().replace(setting, replacement))
        old_files = read_state_files(tmp_path / "a")
        if "max_connections" not in setting:
            result = group.run_command("run", "--node", "a", check=False)
            assert result.returncode == 2 and "nat." in result.stderr
            assert read_state_files(tmp_path / "a") == old_files
        (tmp_path / "a").rename(tmp_path / "old")
        for name in "bc":
            shutil.rmtree(tmp_path / name)
        group.start_nodes("--bootstrap")
        group.wait_for_primary()
        group.nodes["a"].terminate()
        assert group.nodes["a"].wait(WAIT_TIMEOUT_S) == 0
        shutil.rmtree(tmp_path / "a")
        (tmp_path / "old").rename(tmp_path / "a")
        group.wait_for_primary("bc")
        group.start_nodes(names="a")
        assert group.describe_state()["connections"] == []
        if "max_connections" not in setting:
            kept_files = {path.name: path.read_bytes() for path in tmp_path.glob("a/state/foreign-*/*")}
            assert all(kept_files[name] == old_files[name] for name in old_files if "snapshot" in name)


def test_a_node_of_version4_joins_after_its_group_has_reloaded_the_inside_prefixes(tmp_path):
    with create_group("version4/clean-stop", tmp_path) as group:
        (tmp_path / "a").rename(tmp_path / "old")
        group.start_nodes()
        group.wait_for_primary()
        group.nodes["a"].terminate()
        assert group.nodes["a"].wait(WAIT_TIMEOUT_S) == 0
        shutil.rmtree(tmp_path / "a")
        (tmp_path / "old").rename(tmp_path / "a")
        group.wait_for_primary("bc")
        group.config_path.write_text(group.config_path.read_text().replace("100.64.0.0/24", "100.64.0.0/23"))
        group.run_command("reload")
        group.start_nodes(names="a")
        group.wait_for_primary()
        group.run_command("switchover", "--to", "a")
        check_state(group, read_expected("version4/clean-stop"), may_drain=True)


def test_a_node_that_ran_alone_has_its_own_history(tmp_path):
    with create_group("version3/clean-stop", tmp_path) as group:
        path = tmp_path / "a/state/clean-stop"
        contents = bytearray(path.read_bytes())
        struct.pack_into("<6Q", contents, INCARNATIONS_OFFSET, 0, 1, 0, 0, 0, 0)  # Only its own nonce.
        struct.pack_into("<Q", contents, 0, xxhash.xxh3_64_intdigest(contents[SIZE_OFFSET:]))
        path.write_bytes(contents)
        group.start_nodes()
        wait_until(lambda: "a has a state that may be" in group.get_status("b").get("reason", ""), "reason")
        group.recover_group()
        assert group.wait_for_primary() == "a"


@pytest.mark.parametrize("pattern", ["*.snapshot", "clean-stop"])
def test_a_later_version_is_refused_and_kept(pattern, tmp_path):
    with create_group("version1/clean-stop", tmp_path) as group:
        path = max((tmp_path / "a" / "state").glob(pattern))
        contents = bytearray(path.read_bytes())
        struct.pack_into("<H", contents, VERSION_OFFSET, 99)
        size_bytes, = struct.unpack_from("<I", contents, SIZE_OFFSET)
        struct.pack_into("<Q", contents, 0, xxhash.xxh3_64_intdigest(contents[SIZE_OFFSET:size_bytes]))
        path.write_bytes(contents)
        files = read_state_files(tmp_path / "a")
        audit_path = tmp_path / "a/audit/00009999-0000000000009999-00000000.audit"
        audit_path.write_bytes(b"a block of a later format" * 10)
        result = group.run_command("run", "--node", "a", check=False)
        assert result.returncode == 2
        assert f"{path.name} has format version 99" in result.stderr
        assert "recover" not in result.stderr and "remove" not in result.stderr
        assert audit_path.exists()
        assert read_state_files(tmp_path / "a") == files
