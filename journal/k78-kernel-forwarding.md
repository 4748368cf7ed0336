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

## Tests

`XdpPortTest.KernelForwardingStaysDisabledOnTheTrafficInterfacesAlone` fails without the fix. In the original cases the denied host now gets 0 of 1,886 packets,
and none in ten crashes.

## Cost and limits

Two more netlink requests every 250 ms. The setting stays after ftnat ends. Between a boot and ftnat's first start only the machine's own configuration applies.
