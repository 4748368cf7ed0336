"""The whole table of link faults. Every flow must be intact within a second, and the status must say why.

pytest collects this file only if it is named: scripts/test-real-clients measure_link_faults.py -s -n 0
"""
import time

import pytest

from link_faults import LINK_FAULTS, FullSizeTraffic, LinkFault


@pytest.mark.parametrize("fault", LINK_FAULTS, ids=str)
def test_service_resumes_within_a_second(fault: LinkFault, tmp_path_factory: pytest.TempPathFactory) -> None:
    with fault.run_group(tmp_path_factory) as group:
        traffic = FullSizeTraffic(group.network)
        assert traffic.measure_disruption_s(time.time(), 0.5) == 0
        name = group.wait_for_protection()
        with fault.impair_link(group.network, name):
            start_time = time.time()
            group.wait_for_reason(name, fault.get_expected_reason())
            disruption_s = traffic.measure_disruption_s(start_time, 2.5)
        print(f"{fault}: {disruption_s * 1000:.0f} ms")
        assert disruption_s < 1
