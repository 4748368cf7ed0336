# K48: two races were suppressed under ThreadSanitizer

## Who found it

The project's own [journal](../flaky-tests.md).

## How it showed

A suppression file hid reports in `httplib::Server::stop` and in spdlog's registry.

## Cause

The first was [a real race](k79-metrics-port.md). The second is not: Debian's spdlog is not instrumented, so TSan does not see the guard of its static registry when two threads use it first.

## Fix

The first went with that library. The registry is now created before `main`, and the suppression file is gone.

## Tests

Under TSan, `Logging.TheRegistryExistsBeforeAnyThread` has five reports without the fix and none with it.

## Cost and limits

None.
