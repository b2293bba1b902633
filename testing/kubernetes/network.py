"""The pods' network: a bridge, a new address for every pod, and a name server. It needs namespaces of its own."""

import itertools
import socket
import struct
import subprocess
import threading
from pathlib import Path

HERE = "10.7.0.1"


def ip(words: str, inside: int | None = None) -> None:
    subprocess.run([*(["nsenter", f"--net=/proc/{inside}/ns/net"] if inside else []), "ip", *words.split()], check=True)


class Network:
    def __init__(self, folder: Path):
        self.names: dict[str, str] = {}
        self.numbers = itertools.count(2)
        for words in (
            "link set lo up",
            "link add pods type bridge",
            f"addr add {HERE}/16 dev pods",
            "link set pods up",
        ):
            ip(words)
        (folder / "resolv.conf").write_text(f"nameserver {HERE}\n")
        subprocess.run(["mount", "--bind", folder / "resolv.conf", "/etc/resolv.conf"], check=True)
        server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        server.bind((HERE, 53))
        threading.Thread(target=self.answer, args=[server], daemon=True).start()

    def attach(self) -> tuple[subprocess.Popen, str]:
        """A process in a new network namespace, which lasts as long as that does, and its address."""
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        number = next(self.numbers)
        address = f"10.7.{number // 256}.{number % 256}"
        ip(f"link add pod{number} type veth peer name eth0 netns {holder.pid}")
        ip(f"link set pod{number} master pods up")
        for words in ("link set lo up", f"addr add {address}/16 dev eth0", "link set eth0 up"):
            ip(words, holder.pid)
        return holder, address

    def answer(self, server: socket.socket) -> None:
        while True:
            query, client = server.recvfrom(512)
            labels, at = [], 12
            while length := query[at]:
                labels.append(query[at + 1 : at + 1 + length].decode().lower())
                at += 1 + length
            address = self.names.get(".".join(labels))
            record = b""
            if address and query[at + 1 : at + 3] == b"\0\1":
                record = struct.pack("!HHHIH", 0xC00C, 1, 1, 1, 4) + socket.inet_aton(address)
            head = query[:2] + struct.pack("!HHHHH", 0x8580 if address else 0x8583, 1, bool(record), 0, 0)
            server.sendto(head + query[12 : at + 5] + record, client)
