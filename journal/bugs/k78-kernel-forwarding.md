# K78: the kernel forwarded untranslated packets after ftnat ended

## Who found it

An independent tester (a model), in the area of earlier testers' leads.

## How it showed

On a machine with `net.ipv4.ip_forward=1` and a default route, a denied host got all of 1,810 packets, with the subscriber's address, after the only gateway stopped.
A killed routed node passed 15 to 37.

## Cause

The XDP program ends with the process, while the neighbours keep sending to the interface. Nothing checked its forwarding setting.

## Fix

`disable_kernel_forwarding` clears the setting on both interfaces at start-up, and at each 250 ms check, since a write to `ip_forward` sets it on every interface.
It uses netlink, which needs only `CAP_NET_ADMIN` and no writable `/proc/sys`.

Refusing to start would have broken machines that run Docker or libvirt. A pinned XDP program that drops would have broken the promise that ftnat detaches when it ends.

That left the time from a boot to ftnat's start, in which a segment's neighbours still have the machine's MAC address. A process now records its interfaces, and `ftnat-interfaces.service`
applies the setting to them before the network comes up. It also sets `rp_filter`, which drops everything on an interface without an address and survives Docker's write to `ip_forward`. A record needs no knowledge of
the configuration, so it serves nodes, gateways and fleets alike. Announcing a MAC address that the kernel does not own would have needed no unit, but breaks port security.

## Tests

`XdpPortTest.KernelForwardingStaysDisabledOnTheTrafficInterfacesAlone` fails without the fix. In the original cases the denied host now gets 0 of 1,886 packets,
and none in ten crashes. `test_boot.py` runs the units' commands in a namespace: a packet passes before them, and none after them or after a new write to `ip_forward`. No real boot was tested.

## Cost and limits

Two more netlink requests every 250 ms. The setting stays after ftnat ends. Where ftnat is not started by its unit, only the machine's own configuration applies after a boot. No code of ftnat runs then, so `test_boot.py` has that as an expected failure.
