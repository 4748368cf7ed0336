"""The faults and operator commands. Each becomes an event of the record, with what the checker must know."""
import ipaddress
import random
import threading
import time
from contextlib import contextmanager
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import settings
from group import wait_until
from recoveries import describe_recovery
from settings import DISK_TIMEOUT_S, NODE_NAMES
from traffic import ACTIVE_SUBSCRIBER_COUNT

DISK_THREAD_NAMES = ("disk", "disk-log", "audit-writer")
MAX_POWER_LOSS_ATTEMPTS = 50
LEASE_S = 0.2  # The unit of the faults' durations.


class Faults:
    """Each method in FAULT_NAMES and MEMORY_LOSS_FAULT_NAMES takes the primary's name and the replicas'.

    Event fields: `may_stop_service` beyond one failure, `may_lose_state` after a recovery that lacks the
    primary's memory, and `is_lossless` where no packet may be lost.
    """

    def __init__(self, group, traffic, options, run):
        self._group, self._traffic, self._run, self._events = group, traffic, run, run["events"]
        self._overflow_counts, self._overflow_read_s = {}, 0.0
        self._random = random.Random(options.seed)
        self._waits_for_disk = options.wait_for_disk

    def apply_fault(self, name):
        primary = self._group.wait_for_protection()
        replicas = self._random.sample([node for node in NODE_NAMES if node != primary], 2)
        self.record_overflows()
        with self._record_event(name, primary=primary) as event:
            event.update(getattr(self, name)(primary, replicas) or {})
            self._group.wait_for_protection()
        self.record_overflows()

    def record_overflows(self):
        """Records how many packets have found a hold queue full since the last call."""
        start_s, self._overflow_read_s = self._overflow_read_s, time.monotonic()
        count = 0
        for name in NODE_NAMES:
            for status in self._group.send_request(name, command="status") or []:
                total = status["drops"]["hold_queue_full"]
                count += total - self._overflow_counts.get(status["pid"], 0)
                self._overflow_counts[status["pid"]] = total
        if count:
            self._run["hold_queue_overflows"].append(
                {"start_s": start_s, "end_s": time.monotonic(), "count": count})

    @contextmanager
    def _record_event(self, name, **fields):
        event = {"name": name, "start_s": time.monotonic(), **fields}
        self._events.append(event)
        try:
            yield event
        finally:
            event["end_s"] = time.monotonic()

    def _pause_nodes(self, names, duration_s):
        self._group.signal_nodes(names, SIGSTOP)
        time.sleep(duration_s)
        self._group.signal_nodes(names, SIGCONT)

    def _restart_node(self, name, signal_number):
        disk = self._random.choice(["kept", "empty", "stale", "stale"])
        self._group.stop_nodes([name], signal_number)
        self._group.replace_disk(name, disk)
        time.sleep(self._random.choice([0, 0, 2 * LEASE_S]))
        self._group.start_node(name)
        return {"node": name, "disk": disk}

    def _cut_links(self, links):
        self._group.cut_links(links)
        time.sleep(self._random.uniform(1, 3) * LEASE_S)
        self._group.cut_links([])
        return {"links": links}

    def pause_primary_briefly(self, primary, _):
        self._pause_nodes([primary], self._random.uniform(0.2, 1) * LEASE_S)

    def pause_primary(self, primary, _):
        self._pause_nodes([primary], self._random.uniform(1, 3) * LEASE_S)

    def stall_link_thread(self, primary, _):
        """Shorter or longer than the 2.5 leases for which another thread repeats the lease requests."""
        lease_count = self._random.uniform(0.5, 4.5)
        self._group.freeze_threads(primary, ["link"])
        time.sleep(lease_count * LEASE_S)
        self._group.thaw_threads(primary)
        return {"lease_count": lease_count}

    def pause_replica(self, _, replicas):
        self._pause_nodes(replicas[:1], self._random.uniform(0.2, 3) * LEASE_S)
        return {"is_lossless": True, "node": replicas[0]}

    def pause_both_replicas(self, _, replicas):
        self._pause_nodes(replicas, self._random.uniform(0.5, 3) * LEASE_S)
        return {"may_stop_service": True}

    def kill_primary(self, primary, _):
        return self._restart_node(primary, SIGKILL)

    def kill_replica(self, _, replicas):
        return {"is_lossless": True, **self._restart_node(replicas[0], SIGKILL)}

    def stop_primary(self, primary, _):
        return self._restart_node(primary, SIGTERM)

    def stop_replica(self, _, replicas):
        return {"is_lossless": True, **self._restart_node(replicas[0], SIGTERM)}

    def isolate_primary(self, primary, replicas):
        outgoing, incoming = [(primary, name) for name in replicas], [(name, primary) for name in replicas]
        return self._cut_links(self._random.choice([outgoing, incoming, outgoing + incoming]))

    def cut_one_link(self, primary, replicas):
        link = tuple(self._random.sample([primary, *replicas], 2))
        return {"is_lossless": True, **self._cut_links(self._random.choice([[link], [link, link[::-1]]]))}

    def isolate_and_kill_primary(self, primary, replicas):
        """P1: whatever the primary emits while nothing reaches the replicas must not need its memory."""
        self._group.cut_links([(primary, name) for name in replicas])
        time.sleep(LEASE_S / 2)
        self._group.stop_nodes([primary], SIGKILL)
        self._group.cut_links([])
        self._group.start_node(primary)

    def switch_over(self, primary, replicas):
        reply = self._group.send_request(primary, command="switchover", target=replicas[0])
        return {"is_lossless": bool(reply), "epoch_changes": 1}

    def _start_switchover(self, primary, target):
        """Returns the thread that waits for the reply, at a random point of the switchover."""
        thread = threading.Thread(target=self._group.send_request, args=[primary],
                                  kwargs={"command": "switchover", "target": target})
        thread.start()
        time.sleep(self._random.uniform(0, 0.01))
        return thread

    def pause_during_switchover(self, primary, replicas):
        thread = self._start_switchover(primary, replicas[0])
        self._pause_nodes([self._random.choice([primary, replicas[0]])],
                          self._random.uniform(0.5, 2) * LEASE_S)
        thread.join()
        self._group.send_request(self._group.wait_for_protection(), command="switchover", target=replicas[0])

    def reload_during_switchover(self, primary, replicas):
        thread = self._start_switchover(primary, replicas[0])
        self._reload_policy(primary)
        thread.join()

    def pause_primary_during_catch_up(self, primary, replicas):
        self._restart_node(replicas[0], SIGKILL)
        wait_until(lambda: self._group.send_request(replicas[0], command="status"), "status")
        self.pause_primary(primary, replicas)
        return {"may_stop_service": True}

    def reload_and_kill_primary(self, primary, _):
        self._reload_policy(primary)
        return self._restart_node(primary, SIGKILL)

    def _reload_policy(self, primary):
        version = self._traffic.policy_version = self._traffic.policy_version + 1
        self._group.write_config(version)
        with self._record_event("reload") as event:
            reply = self._group.send_request(primary, command="reload")
            event["policy_version"] = version if reply and reply[0]["is_applied"] else 0

    def end_connections_and_pause_primary(self, primary, replicas):
        address = self._traffic.get_active_subscriber(self._random.randrange(ACTIVE_SUBSCRIBER_COUNT // 2))
        with self._record_event("end_connections", subscriber=address) as event:
            reply = self._group.send_request(
                primary, command="connections", inside=str(ipaddress.ip_address(address)), end=True)
            event["connections"] = (reply or [])[:-1]
        self.pause_primary(primary, replicas)

    def restart_group(self, primary, replicas):
        names = self._random.sample([primary, *replicas], 3)
        abandoned_count = self._group.count_abandoned_switchovers()
        self._group.stop_nodes(names, SIGTERM)
        has_abandoned = self._group.count_abandoned_switchovers() > abandoned_count
        stop_details = {"stopped_s": time.monotonic()} if has_abandoned else {}
        disk = self._random.choice(["kept", "empty", "stale"])
        self._group.replace_disk(names[0], disk)
        for name in names:
            self._group.start_node(name)
        return {"may_stop_service": True, "node": names[0], "disk": disk, **stop_details}

    def _kill_and_recover(self, names):
        self._group.stop_nodes(names, SIGKILL)
        for name in names:
            self._group.start_node(name)
        for name in names:
            wait_until(lambda: self._group.send_request(name, command="status"), f"status of node {name}")
        time.sleep(2 * LEASE_S)
        request_s = time.monotonic()
        reply, = wait_until(lambda: self._group.send_request(names[0], command="recover"), "recovery")
        return describe_recovery(reply, request_s, self._run["wall_offset_s"])

    def kill_both_replicas(self, _, replicas):
        return self._kill_and_recover(replicas)

    def _recover_without_primary(self, names):
        return {"may_lose_state": not self._waits_for_disk, **self._kill_and_recover(names)}

    def kill_primary_and_replica(self, primary, replicas):
        return self._recover_without_primary([primary, replicas[0]])

    def kill_group(self, primary, replicas):
        return self._recover_without_primary([*replicas, primary])

    def lose_power(self, primary, replicas):
        """SIGKILL leaves unsynced writes in the page cache, so the last ones are kept from being made.

        The first attempts end in a power loss only if a block has changed its owner without the disks.
        """
        for attempt in range(MAX_POWER_LOSS_ATTEMPTS):
            start_s = time.monotonic()
            for name in NODE_NAMES:
                self._group.freeze_threads(name, DISK_THREAD_NAMES)
            self._traffic.block_transfer_event.clear()
            has_transfer = self._traffic.block_transfer_event.wait(DISK_TIMEOUT_S / 2)
            self._group.signal_nodes(NODE_NAMES, SIGSTOP)
            # Beyond the timeout the group goes on without its disks, and promises nothing about a power loss.
            if (has_transfer or attempt >= 4) and time.monotonic() - start_s < DISK_TIMEOUT_S * 0.8:
                return {"start_s": start_s, **self.kill_group(primary, replicas)}
            for name in NODE_NAMES:
                self._group.thaw_threads(name)
            self._group.signal_nodes(NODE_NAMES, SIGCONT)
            time.sleep(0.05)
            self._group.wait_for_protection()
            self._events.append({"name": "stall_disks", "start_s": start_s, "end_s": time.monotonic(),
                                 "may_stop_service": True})
        raise TimeoutError(f"each attempt to cut the power took more than {DISK_TIMEOUT_S * 0.8} s")

    def read_counters(self):
        """Pauses the traffic and records the subscribers' counters once they have settled."""
        def read_all():
            primary = self._group.wait_for_protection()
            replies = {index: self._group.send_request(primary, command="subscriber",
                                                       address=f"100.64.0.{index}")
                       for index in range(256)}
            return all(replies.values()) and [
                [settings.INSIDE_BASE + index, direction, reply[0][direction]["packets"],
                 reply[0][direction]["bytes"]]
                for index, reply in replies.items() for direction in ("outbound", "inbound")]

        with self._record_event("read_counters", may_stop_service=True) as event:
            self._traffic.is_paused = True
            time.sleep(LEASE_S)
            event["counters"] = wait_until(lambda: (first := read_all()) == read_all() and first,
                                           "stable counters")
            event["read_s"] = time.monotonic()
            self._traffic.is_paused = False


# Every confirmed change survives these.
FAULT_NAMES = [
    "pause_primary_briefly", "pause_primary", "pause_replica", "pause_both_replicas", "kill_primary",
    "kill_replica", "stop_primary", "stop_replica", "isolate_primary", "cut_one_link",
    "isolate_and_kill_primary",
    "switch_over", "reload_and_kill_primary", "end_connections_and_pause_primary", "restart_group",
    "kill_both_replicas", "pause_during_switchover", "reload_during_switchover",
    "pause_primary_during_catch_up", "stall_link_thread"]
# It survives these only with replication.wait_for_disk.
MEMORY_LOSS_FAULT_NAMES = ["kill_primary_and_replica", "kill_group", "lose_power"]
