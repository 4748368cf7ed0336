"""The faults and operator commands. Each becomes an event of the record, with what the checker must know."""
import ipaddress
import itertools
import random
import threading
import time
from contextlib import contextmanager
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import settings
from group import wait_until
from recoveries import describe_recovery
from settings import DISK_TIMEOUT_S, NODE_NAMES, READ_LEASE_S
from traffic import ACTIVE_SUBSCRIBER_COUNT, INBOUND_PROBE_ADDRESS

DISK_THREAD_NAMES = ("disk", "disk-log", "audit-writer")
LINK_FAULT_NAMES = ("isolate_primary", "isolate_replica", "cut_one_link", "make_links_lossy")
MAX_POWER_LOSS_ATTEMPTS = 50
PROBE_S = 0.15  # For the traffic to probe a node in a state.
MIN_PROBE_ROUND_COUNT = 5


def list_peers(name):
    return [peer for peer in NODE_NAMES if peer != name]


def describe_delay(names, start_s):
    """The event fields of a pause that ends now. One that is well within the read lease loses nothing."""
    duration_s = time.monotonic() - start_s
    return {"delayed_nodes": names, "failed_nodes": names if duration_s > READ_LEASE_S * 0.6 else [],
            "slow_links": [(name, peer) for name in names for peer in list_peers(name)
                           if duration_s > settings.SHARED_ROUTE_TIMEOUT_S * 0.6]}


class Faults:
    """Each method in FAULT_NAMES and MEMORY_LOSS_FAULT_NAMES takes the primary's name and the replicas'.

    Event fields:
      may_stop_service: more than one failure.
      may_lose_state: a recovery that lacks the primary's memory, without wait_for_disk.
      failed_nodes: these may lose the packets that they get. stopped_nodes: only the pinned ones.
      killed_nodes: these may lose their last counts. delayed_nodes: their requests may arrive late.
      is_link_fault: every node keeps running, and so dates its requests when their packets arrive.
      holding_nodes: these may hold a packet until the hold limit while they pass later ones.
      slow_links: pairs of nodes between which the route of a first fragment may be lost.
      backoff_end_s: until when they stay slow, since TCP backs off for up to the length of a cut.
      lease_end_s, heal_s: failed_nodes may emit no frame that is sent between the two.
      last_check_s: the last time at which they can have found their lease valid.
    """

    def __init__(self, group, traffic, options, run):
        self._group, self._traffic, self._run, self._events = group, traffic, run, run["events"]
        self._overflow_counts, self._overflow_read_s = {}, 0.0
        self._random = random.Random(options.seed)
        self._waits_for_disk = options.wait_for_disk

    def apply_fault(self, name):
        primary = self._group.wait_for_protection()
        replicas = self._random.sample(list_peers(primary), 2)
        self.record_overflows()
        with self._record_event(name, primary=primary, pool=self._group.primary_status["pool"]) as event:
            event["is_link_fault"] = name in LINK_FAULT_NAMES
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

    def _choose_node(self):
        return self._random.choice(NODE_NAMES)

    def _pause_nodes(self, names, duration_s):
        start_s = time.monotonic()
        self._group.signal_nodes(names, SIGSTOP)
        time.sleep(duration_s)
        self._group.signal_nodes(names, SIGCONT)
        return describe_delay(names, start_s)

    def _stall_thread(self, name, thread_name):
        start_s = time.monotonic()
        self._group.freeze_threads(name, [thread_name])
        time.sleep(self._random.choice([0.1, 0.4, 1, 1.8]) * READ_LEASE_S)
        self._group.thaw_threads(name)
        return describe_delay([name], start_s)

    def _restart_node(self, name, signal_number):
        disk = self._random.choice(["kept", "empty", "stale", "stale"])
        self._group.stop_nodes([name], signal_number)
        self._group.replace_disk(name, disk)
        time.sleep(self._random.choice([0, 0, 1.2 * READ_LEASE_S]))
        self._group.start_node(name)
        keys = ["stopped_nodes"] if signal_number == SIGTERM else ["failed_nodes", "killed_nodes"]
        return {"disk": disk, **dict.fromkeys(keys, [name])}

    def _cut_links(self, links, loss_percent=100):
        self._group.cut_links(links, loss_percent)
        time.sleep(duration_s := self._random.uniform(0.2, 2) * READ_LEASE_S)
        self._group.cut_links([])
        return {"slow_links": links, "backoff_end_s": time.monotonic() + duration_s}

    def _isolate_node(self, name):
        """Cuts the node's links in one or both directions."""
        return self._end_leases([name], self._choose_links(name))

    @contextmanager
    def _end_leases(self, names, links):
        """Cuts `links`, without which no node in `names` can renew its lease. Yields the event's fields."""
        self._group.cut_links(links)
        lease_end_s = time.monotonic() + READ_LEASE_S
        fields = {"failed_nodes": names, "delayed_nodes": names, "lease_end_s": lease_end_s,
                  "last_check_s": lease_end_s}
        yield fields
        heal_s = time.monotonic()
        fields.update(heal_s=heal_s, slow_links=links, backoff_end_s=2 * heal_s - lease_end_s + READ_LEASE_S)
        self._group.cut_links([])

    def _choose_links(self, name):
        outgoing = [(name, peer) for peer in list_peers(name)]
        incoming = [link[::-1] for link in outgoing]
        return self._random.choice([outgoing, incoming, outgoing + incoming])

    def raise_false_alarms(self, *_):
        for _ in range(5):
            with self._record_event("false_alarm") as event:
                primary = self._group.wait_for_protection()
                event.update(self._pause_nodes([primary], self._random.uniform(0.005, 0.06)))
                time.sleep(0.05)

    def pause_primary_briefly(self, primary, _):
        return self._pause_nodes([primary], self._random.uniform(0.08, 0.5) * READ_LEASE_S)

    def pause_primary(self, primary, _):
        return self._pause_nodes([primary], self._random.uniform(0.5, 2) * READ_LEASE_S)

    def pause_replica(self, _, replicas):
        return self._pause_nodes(replicas[:1], self._random.uniform(0.08, 2) * READ_LEASE_S)

    def pause_both_replicas(self, _, replicas):
        self._pause_nodes(replicas, self._random.uniform(0.2, 2) * READ_LEASE_S)
        return {"may_stop_service": True, "delayed_nodes": list(NODE_NAMES)}

    def pause_and_isolate_node(self, *_):
        """P6: the node continues after its lease has ended, and cannot learn what it has missed."""
        self._group.pause_nodes([name := self._choose_node()])
        pause_s = time.monotonic()
        with self._isolate_node(name) as fields:
            time.sleep(max(0, pause_s + READ_LEASE_S - time.monotonic()))
            self._group.signal_nodes([name], SIGCONT)
            self._wait_for_probes()
        return {**fields, "lease_end_s": pause_s, "last_check_s": pause_s}

    def stall_link_thread(self, primary, _):
        return self._stall_thread(primary, "link")

    def stall_replay_thread(self, _, replicas):
        """The replica's rows go stale, and it gets the replies of connections that it does not know."""
        fields = self._stall_thread(replicas[0], "replay")
        return {**fields, "holding_nodes": fields["failed_nodes"]}

    def stall_worker(self, *_):
        return self._stall_thread(self._choose_node(), "worker-1")

    def kill_primary(self, primary, _):
        return self._restart_node(primary, SIGKILL)

    def kill_replica(self, _, replicas):
        return self._restart_node(replicas[0], SIGKILL)

    def kill_and_isolate_node(self, *_):
        """P6: the node starts again from its disk, and cannot catch up."""
        self._group.stop_nodes([name := self._choose_node()], SIGKILL)
        crash_s = time.monotonic()
        with self._isolate_node(name) as fields:
            self._group.start_node(name)
            wait_until(lambda: self._group.send_request(name, command="status"), f"status of node {name}")
            self._wait_for_probes()
        return {**fields, "killed_nodes": [name], "lease_end_s": crash_s, "last_check_s": crash_s}

    def stop_primary(self, primary, _):
        return self._restart_node(primary, SIGTERM)

    def stop_replica(self, _, replicas):
        return self._restart_node(replicas[0], SIGTERM)

    def isolate_primary(self, primary, _):
        with self._isolate_node(primary) as fields:
            time.sleep(self._random.uniform(0.4, 2.4) * READ_LEASE_S)
        return fields

    def isolate_replica(self, _, replicas):
        return self.isolate_primary(replicas[0], None)

    def isolate_all_nodes(self, *_):
        """P6: no election deposes the primary, so only the end of its read lease stops it."""
        with self._end_leases(list(NODE_NAMES), list(itertools.permutations(NODE_NAMES, 2))) as fields:
            time.sleep(READ_LEASE_S + PROBE_S)
        return {**fields, "may_stop_service": True}

    def cut_one_link(self, primary, _):
        """Only a replica that is cut off from the primary may lose packets."""
        link, epoch = tuple(self._random.sample(NODE_NAMES, 2)), self._group.primary_status["epoch"]
        fields = self._cut_links(self._random.choice([[link], [link, link[::-1]]]))
        self._group.wait_for_protection()
        names = link
        if self._group.primary_status["epoch"] == epoch:
            names = [name for name in link if primary in link and name != primary]
        return {**fields, "failed_nodes": names, "delayed_nodes": names}

    def make_links_lossy(self, *_):
        fields = self._cut_links(self._choose_links(name := self._choose_node()), loss_percent=20)
        return {**fields, "failed_nodes": [name], "delayed_nodes": [name]}

    def isolate_and_kill_primary(self, primary, replicas):
        """P1: whatever the primary emits while nothing reaches the replicas must not need its memory."""
        self._group.cut_links([(primary, name) for name in replicas])
        time.sleep(self._random.uniform(0, 0.1))
        self._group.stop_nodes([primary], SIGKILL)
        self._group.cut_links([])
        self._group.start_node(primary)
        return {"failed_nodes": [primary], "killed_nodes": [primary]}

    def switch_over(self, primary, replicas):
        epoch = self._group.primary_status["epoch"]
        if self._group.send_request(primary, command="switchover", target=replicas[0]):
            self._group.wait_for_protection()
            # One election raises the epoch by at most the number of nodes.
            return {"epoch_step": (self._group.primary_status["epoch"] - epoch) % len(NODE_NAMES)}

    def _start_switchover(self, primary, target):
        """Returns the thread that waits for the reply, at a random point of the switchover."""
        thread = threading.Thread(target=self._group.send_request, args=[primary],
                                  kwargs={"command": "switchover", "target": target})
        thread.start()
        time.sleep(self._random.uniform(0, 0.01))
        return thread

    def pause_during_switchover(self, primary, replicas):
        thread = self._start_switchover(primary, replicas[0])
        fields = self._pause_nodes([self._random.choice([primary, replicas[0]])],
                                   self._random.uniform(0.2, 1.2) * READ_LEASE_S)
        thread.join()
        self._group.send_request(self._group.wait_for_protection(), command="switchover", target=replicas[0])
        return fields

    def reload_during_switchover(self, primary, replicas):
        thread = self._start_switchover(primary, replicas[0])
        self._reload_policy(NODE_NAMES)
        thread.join()

    def pause_primary_during_catch_up(self, primary, replicas):
        fields = self._restart_node(replicas[0], SIGKILL)
        wait_until(lambda: self._group.send_request(replicas[0], command="status"), "status")
        self.pause_primary(primary, replicas)
        return {**fields, "may_stop_service": True, "delayed_nodes": list(NODE_NAMES)}

    def reload_and_kill_primary(self, primary, _):
        self._reload_policy(NODE_NAMES)
        return self._restart_node(primary, SIGKILL)

    def _reload_policy(self, names):
        version = self._traffic.policy_version = self._traffic.policy_version + 1
        self._group.write_config(version)
        with self._record_event("reload") as event:
            reply = self._group.send_to_primary(names, command="reload")
            event["policy_version"] = version if reply and reply[0]["is_applied"] else 0

    def _end_connections(self, names, address):
        with self._record_event("end_connections", subscriber=address) as event:
            reply = self._group.send_to_primary(
                names, command="connections", inside=str(ipaddress.ip_address(address)), end=True)
            event["connections"] = (reply or [])[:-1]

    def end_connections_and_pause_primary(self, primary, replicas):
        offset = self._random.randrange(ACTIVE_SUBSCRIBER_COUNT // 2)
        self._end_connections(NODE_NAMES, self._traffic.get_active_subscriber(offset))
        return self.pause_primary(primary, replicas)

    def _wait_for_probes(self):
        """A stall of the traffic's thread or of the wire can last for all of PROBE_S."""
        end_count = self._traffic.probe_round_count + MIN_PROBE_ROUND_COUNT
        time.sleep(PROBE_S)
        wait_until(lambda: self._traffic.probe_round_count >= end_count, "probes of the nodes")

    def _change_without_node(self, apply_change):
        """Calls apply_change(peers) while one node is cut off, and in half of the cases also paused."""
        name = self._choose_node()
        paused_names = self._random.choice([[], [name]])
        with self._isolate_node(name) as fields:
            self._group.signal_nodes(paused_names, SIGSTOP)
            apply_change(list_peers(name))
            self._group.signal_nodes(paused_names, SIGCONT)
            self._wait_for_probes()
        return fields

    def reload_without_node(self, *_):
        return self._change_without_node(self._reload_policy)

    def end_connections_without_node(self, *_):
        self._traffic.refreshes_inbound_probe = False
        time.sleep(PROBE_S)
        start_s = time.monotonic()
        fields = self._change_without_node(lambda peers: self._end_connections(peers, INBOUND_PROBE_ADDRESS))
        self._group.wait_for_protection()
        self._traffic.refreshes_inbound_probe = True
        return {**fields, "start_s": start_s}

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
        if self._run["block_quarantine_s"] > settings.MIN_RECOVERY_REST_S:
            # An active subscriber would take its lost block again, whose rest would then go unchecked.
            self._traffic.replace_active_subscribers()
        for name in names:
            self._group.start_node(name)
        for name in names:
            wait_until(lambda: self._group.send_request(name, command="status"), f"status of node {name}")
        time.sleep(self._random.uniform(0.2, 1.2) * READ_LEASE_S)
        request_s = time.monotonic()
        reply, = wait_until(lambda: self._group.send_request(names[0], command="recover"), "recovery")
        return {"killed_nodes": names, "delayed_nodes": list(NODE_NAMES),
                **describe_recovery(reply, request_s, self._run["wall_offset_s"])}

    def kill_both_replicas(self, _, replicas):
        return self._kill_and_recover(replicas)

    def _recover_without_primary(self, names):
        return {"lacks_primary_memory": True, "may_lose_state": not self._waits_for_disk,
                **self._kill_and_recover(names)}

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
            time.sleep(0.2)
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
    "pause_primary_during_catch_up", "stall_link_thread", "stall_replay_thread", "stall_worker",
    "raise_false_alarms", "pause_and_isolate_node", "kill_and_isolate_node", "isolate_replica",
    "make_links_lossy", "reload_without_node", "end_connections_without_node", "isolate_all_nodes"]
# It survives these only with replication.wait_for_disk.
MEMORY_LOSS_FAULT_NAMES = ["kill_primary_and_replica", "kill_group", "lose_power"]
