"""Bounds callgrind's count of the instructions of a steady packet, an opening and a connection's life."""

import os
import re
import subprocess

import pytest

# Of GCC 12's release build. A change that moves a figure on purpose updates it here.
EXPECTED_COUNTS = {"steady_packet": 270, "connection": 9050, "connection_replay": 4790, "opening": 3970,
                   "steady_packet_nat64": 630, "connection_nat64": 15400, "connection_replay_nat64": 4800}
MAX_RATIO = 1.1
MIN_RATIO = 0.8  # After an optimization, the upper bound must follow.


@pytest.fixture(scope="module")
def instruction_counts(tmp_path_factory):
    directory = tmp_path_factory.mktemp("callgrind")
    subprocess.run(["valgrind", "--tool=callgrind", "--instr-atstart=no", "--collect-atstart=no",
                    os.environ["INSTRUCTION_LOAD"]], cwd=directory, check=True)
    counts = {}
    for path in directory.glob("callgrind.out.*.*"):
        text = path.read_text()
        figure, unit_count = re.search(r"Trigger: Client Request: (\w+) (\d+)", text).groups()
        counts[figure] = int(re.search(r"^totals: (\d+)", text, re.MULTILINE)[1]) / int(unit_count)
        print(f"{figure}: {counts[figure]:.0f} instructions. `callgrind_annotate {path}` lists the functions")
    return counts


@pytest.mark.parametrize("figure", EXPECTED_COUNTS)
def test_the_instruction_count_is_as_expected(instruction_counts, figure):
    assert MIN_RATIO <= instruction_counts[figure] / EXPECTED_COUNTS[figure] <= MAX_RATIO


def test_256_classes_cost_a_steady_packet_at_most_2_percent(instruction_counts):
    assert instruction_counts["steady_packet_256_classes"] / instruction_counts["steady_packet"] <= 1.02
