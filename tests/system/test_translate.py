"""`ftnat translate` on captures that the test writes."""

import json
import os
import socket
import struct
import subprocess

import pytest

INSIDE = ("100.64.0.1", 40000)
SERVER = ("192.0.2.1", 443)
ETHERNET_HEADER = bytes.fromhex("020000000002 020000000001 0800")
LINK_HEADERS = {
    1: ETHERNET_HEADER,
    0: struct.pack("<I", socket.AF_INET),
    9: bytes.fromhex("ff03 0021"),
    101: b"",
    113: bytes(14) + b"\x08\x00",
    276: b"\x08\x00" + bytes(18),
}
MICROSECOND_MAGIC = 0xA1B2C3D4
NANOSECOND_MAGIC = 0xA1B23C4D


def build_udp(source, destination, ttl=64, fragment_field=0):
    """An IP packet with 64 payload bytes and no UDP checksum."""
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
    header = struct.pack("!BBHHHBBH", 0x45, 0, 92, 1, fragment_field, ttl, 17, 0) + addresses
    checksum = struct.pack("!H", -sum(struct.unpack("!10H", header)) % 0xFFFF)
    udp = struct.pack("!HHHH", source[1], destination[1], 72, 0) + bytes(range(64))
    return header[:10] + checksum + header[12:] + udp


def build_pcap(packets, link_type=1, magic=MICROSECOND_MAGIC, snapshot_length=65535):
    """`packets` are pairs of seconds and IP packet. Every timestamp has the fraction 123."""
    contents = struct.pack("<IHHiIII", magic, 2, 4, 0, 0, snapshot_length, link_type)
    for seconds, packet in packets:
        frame = LINK_HEADERS.get(link_type, b"") + packet
        captured = frame[:snapshot_length]
        contents += struct.pack("<IIII", seconds, 123, len(captured), len(frame)) + captured
    return contents


def build_pcapng(packet):
    def build_block(block_type, body):
        body += bytes(-len(body) % 4)
        return struct.pack("<II", block_type, len(body) + 12) + body + struct.pack("<I", len(body) + 12)

    frame = ETHERNET_HEADER + packet
    return (
        build_block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1))
        + build_block(1, struct.pack("<HHI", 1, 0, 65535))
        + build_block(6, struct.pack("<IIIII", 0, 0, 123, len(frame), len(frame)) + frame)
    )


def get_source(output):
    """The source endpoint of the first packet of an Ethernet pcap."""
    return socket.inet_ntoa(output[66:70]), int.from_bytes(output[74:76], "big")


@pytest.fixture
def run_command(tmp_path):
    (tmp_path / "nat.toml").write_text(
        '[nat]\ninside_prefixes = ["100.64.0.0/24"]\nexternal_prefixes = ["203.0.113.0/28"]\n'
    )

    def run(capture, *options, output="out.pcap"):
        (tmp_path / "in.pcap").write_bytes(capture)
        command = [os.environ["FTNAT"], "translate", "--config", "nat.toml", *options, "in.pcap", output]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60)

    return run


@pytest.fixture
def translate(run_command, tmp_path):
    def run(capture, *options):
        process = run_command(capture, "--json", *options)
        assert process.returncode == 0, process.stderr
        return json.loads(process.stdout), (tmp_path / "out.pcap").read_bytes()

    return run


def test_every_format_gives_the_same_ethernet_output(translate):
    packet = build_udp(INSIDE, SERVER)
    captures = [build_pcap([(0, packet)], link_type) for link_type in LINK_HEADERS] + [build_pcapng(packet)]
    (output,) = {translate(capture)[1] for capture in captures}
    assert get_source(output)[0].startswith("203.0.113.")
    assert output[20:] == build_pcap([(0, build_udp(get_source(output), SERVER, ttl=63))])[20:]


def test_the_seed_chooses_the_ports(translate):
    capture = build_pcap([(0, build_udp(INSIDE, SERVER))])
    assert translate(capture, "--seed", "1") == translate(capture, "--seed", "1")
    assert translate(capture, "--seed", "1") != translate(capture, "--seed", "2")


def test_summary_counts_verdicts_on_the_clock_of_the_capture(translate, run_command):
    start_s = 1_700_000_000
    request = (start_s, build_udp(INSIDE, SERVER))
    reply = build_udp(SERVER, get_source(translate(build_pcap([request]))[1]))
    capture = build_pcap(
        [
            request,
            (start_s + 299, reply),
            (5, reply),  # The clock does not go backward.
            (start_s + 400, reply),
            (start_s + 400, build_udp(INSIDE, SERVER, ttl=1)),
            (start_s + 400, build_udp(INSIDE, SERVER, fragment_field=100)),
        ]
    )
    assert translate(capture)[0] == {
        "read": 6,
        "emitted_outside": 1,
        "emitted_inside": 2,
        "generated_icmp": 1,
        "dropped": 3,
        "drops": {"unsolicited": 1, "ttl_expired": 1, "fragment_timeout": 1},
    }
    assert ["unsolicited", "1"] in [line.split() for line in run_command(capture).stdout.splitlines()]


def test_replies_captured_on_the_inside_pass_only_when_readdressed(translate):
    capture = build_pcap([(0, build_udp(INSIDE, SERVER)), (0, build_udp(SERVER, INSIDE))])
    assert translate(capture)[0]["drops"] == {"invalid_destination": 1}
    assert translate(capture, "--readdress-replies")[1].endswith(build_udp(SERVER, INSIDE, ttl=63))


def build_ipv6_udp(source, destination, hop_limit=64):
    addresses = b"".join(socket.inet_pton(socket.AF_INET6, address) for address, _ in (source, destination))
    udp = struct.pack("!HHHH", source[1], destination[1], 72, 0) + bytes(range(64))
    checksum = -(sum(struct.unpack("!52H", addresses + udp)) + 17 + 72) % 0xFFFF
    header = struct.pack("!IHBB", 6 << 28, 72, 17, hop_limit) + addresses
    return header + udp[:6] + checksum.to_bytes(2) + udp[8:]


def test_ipv6_is_translated_in_both_directions(translate, tmp_path):
    with open(tmp_path / "nat.toml", "a") as config:
        config.write('[nat64]\nprefix = "2001:db8:64::/96"\ninside_prefixes = ["2001:db8:100::/48"]\n')
    host, server = ("2001:db8:100::7", INSIDE[1]), (f"2001:db8:64::{SERVER[0]}", SERVER[1])
    packets = [(0, build_ipv6_udp(host, server)), (0, build_ipv6_udp(server, host))]
    assert translate(build_pcap(packets, link_type=101))[0]["drops"] == {"ipv6": 1}
    summary, output = translate(build_pcap(packets, link_type=101), "--readdress-replies")
    assert (summary["emitted_outside"], summary["emitted_inside"]) == (1, 1)
    assert get_source(output)[0].startswith("203.0.113.")
    assert output.endswith(b"\x86\xdd" + build_ipv6_udp(server, host, hop_limit=63))
    _, cut_output = translate(build_pcap(packets, link_type=101, snapshot_length=50), "--readdress-replies")
    assert len(cut_output) == len(output) - 2 * 62 and cut_output.endswith(output[-112:-62])


def test_nanosecond_timestamps_are_kept(translate):
    capture = build_pcap([(7, build_udp(INSIDE, SERVER))], magic=NANOSECOND_MAGIC)
    output = translate(capture)[1]
    assert (output[:4], output[24:32]) == (capture[:4], capture[24:32])


def test_a_short_snapshot_length_needs_only_the_headers(translate):
    packets = [(0, build_udp(INSIDE, SERVER))]
    output = translate(build_pcap(packets, snapshot_length=50))[1]
    expected = build_pcap([(0, build_udp(get_source(output), SERVER, ttl=63))], snapshot_length=50)
    assert output[24:] == expected[24:]
    for snapshot_length in (10, 30, 41):
        summary = translate(build_pcap(packets, snapshot_length=snapshot_length))[0]
        assert summary["drops"] == {"truncated_capture": 1}


@pytest.mark.parametrize(
    ("capture", "output", "message"),
    [
        (b"", "out.pcap", "cannot read in.pcap"),
        (b"source,destination\n" * 5, "out.pcap", "cannot read in.pcap"),
        (build_pcap([], link_type=105), "out.pcap", "the link type is 802.11"),
        (build_pcap([(0, build_udp(INSIDE, SERVER))] * 2)[:-1], "out.pcap", "in.pcap: packet 2: truncated"),
        (build_pcap([]), "./in.pcap", "other than INPUT"),
        (build_pcap([]), "missing/out.pcap", "cannot create missing/out.pcap"),
    ],
    ids=["empty", "text", "link_type", "cut", "same_file", "no_directory"],
)
def test_bad_input_exits_with_2_and_names_the_cause(run_command, capture, output, message):
    process = run_command(capture, output=output)
    assert (process.returncode, message in process.stderr) == (2, True), process.stderr


def test_a_failed_write_is_reported(run_command):
    process = run_command(build_pcap([(0, build_udp(INSIDE, SERVER))]), output="/dev/full")
    assert (process.returncode, "No space left" in process.stderr) == (1, True), process.stderr
