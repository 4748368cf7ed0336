"""A syslog collector."""
import socket
import threading
from datetime import datetime


class SyslogCollector:
    """A TCP collector in threads of this process. `events` has each message's MSGID, time and fields."""

    def __init__(self, host, port=6514):
        self.events, self.listener = [], socket.create_server((host, port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            threading.Thread(target=self.read_messages, args=self.listener.accept()[:1], daemon=True).start()

    def read_messages(self, connection):
        with connection, connection.makefile("rb") as stream:
            length_text = b""
            while character := stream.read(1):
                length_text += character
                if character == b" ":
                    words, length_text = stream.read(int(length_text)).decode().split(), b""
                    time_s = datetime.fromisoformat(words[1].replace("Z", "+00:00")).timestamp()
                    self.events.append((words[5], time_s, dict(word.split("=") for word in words[7:])))

    def count_connections(self):
        return len({(row["inside_address"], row["inside_port"])
                    for kind, _, row in list(self.events) if kind == "CONNECTION_OPENED"})
