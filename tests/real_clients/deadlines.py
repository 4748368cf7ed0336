"""Separates the deadlines, which a stall of the host can break, from the timeouts that only detect a hang.

`.ci/full` sets FTNAT_QUIET_HOST=1 and checks the deadlines too. See docs/internals/testing.md.
"""
import os

IS_QUIET_HOST = os.environ.get("FTNAT_QUIET_HOST") == "1"
HANG_TIMEOUT_S = 120
RETRANSMISSION_INTERVAL_S = 3  # No packet is held for over 750 ms.


def select_timeout_s(deadline_s: float) -> float:
    return deadline_s if IS_QUIET_HOST else HANG_TIMEOUT_S


DEFAULT_TIMEOUT_S = select_timeout_s(20)
# With -w, ping repeats its request until one is answered.
PING_ONCE = "ping -n -c 1 " + ("-W 3" if IS_QUIET_HOST else f"-w {HANG_TIMEOUT_S}")
