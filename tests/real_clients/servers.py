"""The test's own servers. Run as a program, this is the TCP echo server."""
import asyncio
import hashlib
import os
import resource
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from network import Network

HTTP_PORT = 80
ECHO_PORT = 7
FILE_CONTENTS = os.urandom(2 << 20)
STREAM_CHUNK_BYTES = 64 << 10
STREAM_INTERVAL_S = 0.02


def raise_descriptor_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


class WebServer(ThreadingHTTPServer):
    """GET /file is FILE_CONTENTS. GET /stream/NAME is random data until end_of_streams is set.

    GET /endpoint is the client's address and port. PUT answers with the SHA-256 of the request's body."""

    def __init__(self, network: Network) -> None:
        self.end_of_streams = threading.Event()
        self.stream_digests: dict[str, hashlib._Hash] = {}
        with network.enter("server"):
            super().__init__(("", HTTP_PORT), RequestHandler)
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()
        network.callback(self.server_close)
        network.callback(self.shutdown)
        network.callback(self.end_of_streams.set)

    def handle_error(self, request: Any, client_address: Any) -> None:
        if not isinstance(sys.exception(), ConnectionError):
            super().handle_error(request, client_address)

    def server_bind(self) -> None:
        self.socket.bind(self.server_address)  # The base class also looks its own name up in the DNS.


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: WebServer

    def send_head(self, name: str, value: str) -> None:
        self.send_response_only(200)
        self.send_header(name, value)
        self.end_headers()

    def send_body(self, body: bytes) -> None:
        self.send_head("Content-Length", str(len(body)))
        self.wfile.write(body)

    def do_GET(self) -> None:
        if self.path == "/file":
            return self.send_body(FILE_CONTENTS)
        if not self.path.startswith("/stream/"):
            return self.send_body("{}:{}\n".format(*self.client_address).encode())
        digest = self.server.stream_digests[self.path.removeprefix("/stream/")] = hashlib.sha256()
        self.send_head("Transfer-Encoding", "chunked")
        while not self.server.end_of_streams.wait(STREAM_INTERVAL_S):
            chunk = os.urandom(STREAM_CHUNK_BYTES)
            digest.update(chunk)
            self.wfile.write(b"%x\r\n%b\r\n" % (len(chunk), chunk))
        self.wfile.write(b"0\r\n\r\n")

    def do_PUT(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.send_body(hashlib.sha256(body).hexdigest().encode())


class EchoProtocol(asyncio.Protocol):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self.transport = transport

    def data_received(self, data: bytes) -> None:
        self.transport.write(data)


def start_echo_server(network: Network) -> None:
    network.start_server(f"{sys.executable} {__file__}", ECHO_PORT, "echo-server")


async def serve_echo() -> None:
    server = await asyncio.get_running_loop().create_server(EchoProtocol, "0.0.0.0", ECHO_PORT, backlog=4096)
    await server.serve_forever()


if __name__ == "__main__":
    raise_descriptor_limit()
    asyncio.run(serve_echo())
