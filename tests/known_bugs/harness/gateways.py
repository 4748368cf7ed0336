"""Two gateways on a segment of tests/real_clients, with faults at the switch."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "real_clients"))

from group import Group, GroupOptions  # noqa: E402
from link_faults import FullSizeTraffic  # noqa: E402
from network import INSIDE_ADDRESS, Network  # noqa: E402


class TwoGatewayNetwork(Network):
    def drop_frames(self, table, *matches):
        rules = "".join(f"{match} drop; " for match in matches)
        self.run("switch", "nft --file -", f"""table bridge {table} {{ chain forward {{
            type filter hook forward priority 0; {rules} }}; }}""")

    def start_traffic(self, gateway_count=2):
        """Starts the group first."""
        self.group = Group(self, GroupOptions(gateway_count=gateway_count))
        return FullSizeTraffic(self)

    def is_protected(self):
        return self.group.get_status(self.group.wait_for_primary())["is_protected"]

    def find_gateway(self, is_owner):
        neighbour = self.run("access", f"ip neighbour show {INSIDE_ADDRESS}")
        return next(name for name in self.group.gateways
                    if (self.get_mac(name, "inside") in neighbour) == is_owner)
