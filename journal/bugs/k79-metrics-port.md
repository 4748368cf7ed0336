# K79: a client of the metrics port exhausts a node

**Found by** an independent tester (a model), area `tunnel`.

**Symptom.** A request line of 512 MiB raised a node's memory by 1 GiB. 1,200 idle connections used up its descriptors, so that its disk
writes failed. Four clients that sent a byte every 0.5 s blocked `/health` and SIGTERM.

**Cause.** cpp-httplib 0.11.4 buffers a whole line before it checks a limit, queues accepted sockets without a bound, and has a timeout
for each read but none for a request.

**Fix.** `HttpServer` uses Boost.Beast's parser on one asynchronous thread. It bounds a request's bytes, a connection's total time and the number of
connections. At that limit it closes the oldest connection that has sent no request: refusing the new one would let idle clients block `/health`.
Its destructor waits for no client. That also removes the suppressed race in `httplib::Server::stop` (half of K48), so the rolling restart
runs with its metrics servers under ThreadSanitizer again (part of L4).

The first version also closed connections whose request was being handled, so one busy client made `/health` fail. An independent tester (a model), area `packet fixes`, found that.
Further connections now wait in the kernel's queue instead.

**Tests.** `HttpServerTest.*`. `MetricsServerStopsReadingALongRequest` also compiles against the old server, and fails there.

**Cost.** The build needs Boost's headers.
