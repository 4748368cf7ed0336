"""A syslog collector over TCP that keeps the allocations and releases that it receives."""
import re
import socketserver
import threading

EVENT_PATTERN = re.compile(r"<\d+>1 (\S+) \S+ ftnat - ((?:BLOCK|MAPPING)_\w+) - (.*)")


class MessageHandler(socketserver.StreamRequestHandler):
    def handle(self):
        length = b""
        while byte := self.rfile.read(1):
            if byte != b" ":
                length += byte
                continue
            if match := EVENT_PATTERN.fullmatch(self.rfile.read(int(length)).decode()):
                self.server.events.append(" ".join(match.groups()))
            length = b""


class SyslogCollector(socketserver.ThreadingTCPServer):
    """Each element of `events` has the time, the message ID and the fields."""
    allow_reuse_address = daemon_threads = True

    def __init__(self, address):
        host, port = address.split(":")
        super().__init__((host, int(port)), MessageHandler)
        self.events = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()
