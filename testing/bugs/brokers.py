"""Real Kafka brokers, from the jars in FRESHET_KAFKA_CLASSPATH. They are stopped at exit."""

import os
import socket
import subprocess

from harness import PORT, SCRATCH, _cleanups, until

CLASS_PATH = os.environ["FRESHET_KAFKA_CLASSPATH"]
JAVA = [f"{os.environ['JAVA_HOME']}/bin/java", "-Xmx1g", "-XX:+UseSerialGC", "-cp", CLASS_PATH]
DUMP = "testing/checker/src/main/java/io/freshet/checker/sink/TopicDump.java"
USER, PASSWORD = "app", "s3cret-of-the-broker"


class Brokers:
    """Each is also a controller, and holds every partition. `plain` asks for nothing, and `guarded` for TLS and a SCRAM login."""

    def __init__(self, count=1):
        self.dir, self.count, self.processes = SCRATCH / "kafka", count, {}
        self.dir.mkdir()
        self.plain, self.guarded = (",".join(self._address(n, kind) for n in range(count)) for kind in (0, 1))
        self.authority = self.new_certificate("broker")
        (self.dir / "identity.pem").write_text((self.dir / "broker.key").read_text() + self.authority.read_text())
        _cleanups.append(lambda: [self.kill(number) for number in self.processes])
        assert not any([formatting.wait() for formatting in [self._format(number) for number in range(count)]])
        self.start(*range(count))

    def new_certificate(self, name):
        certificate = self.dir / f"{name}.pem"
        request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=broker -addext subjectAltName=IP:127.0.0.1"
        files = ["-keyout", self.dir / f"{name}.key", "-out", certificate]
        subprocess.run([*request.split(), *files], check=True, capture_output=True)
        return certificate

    def start(self, *numbers):
        for number in numbers:
            with (self.dir / f"{number}.log").open("a") as log:
                command = [*JAVA, "kafka.Kafka", self.dir / f"{number}.properties"]
                self.processes[number] = subprocess.Popen(command, stdout=log, stderr=log)
        assert until(lambda: all(map(self._listens, numbers)), 180), "a broker did not start"

    def kill(self, number):
        self.processes[number].kill()
        self.processes[number].wait()

    def records(self, topic):
        """Each that has been committed, as its partition, offset, key and value. A tombstone's value is "null"."""
        subprocess.run([*JAVA, DUMP, self.plain, topic, self.dir / "dump"], check=True, stdout=subprocess.DEVNULL)
        return [line.split("\t") for line in (self.dir / "dump").read_text().splitlines()]

    def admin(self, statement):
        """Runs a Java statement with Kafka's admin client as `admin`, and gives what it prints."""
        program = SCRATCH / "Task.java"
        program.write_text(f"""import org.apache.kafka.clients.admin.*;
            import org.apache.kafka.common.*; import org.apache.kafka.common.config.*;
            void main() throws Exception {{ try (Admin admin = Admin.create(Map.<String, Object>of(
                "bootstrap.servers", "{self.plain}", "enable.metrics.push", false))) {{ {statement} }} }}""")
        return subprocess.run([*JAVA, program], check=True, capture_output=True, text=True).stdout

    def _address(self, number, kind):
        return f"127.0.0.1:{PORT + 1050 + 3 * number + kind}"

    def _listens(self, number):
        host, port = self._address(number, 0).split(":")
        with socket.socket() as attempt:
            return attempt.connect_ex((host, int(port))) == 0

    def _format(self, number):
        settings, majority = self.dir / f"{number}.properties", self.count // 2 + 1
        voters = ",".join(f"{n}@{self._address(n, 2)}" for n in range(self.count))
        plain, guarded, controller = (self._address(number, kind) for kind in range(3))
        settings.write_text(f"""process.roles=broker,controller
            node.id={number}
            controller.quorum.voters={voters}
            listeners=PLAIN://{plain},GUARDED://{guarded},CONTROLLER://{controller}
            listener.security.protocol.map=PLAIN:PLAINTEXT,GUARDED:SASL_SSL,CONTROLLER:PLAINTEXT
            inter.broker.listener.name=PLAIN
            controller.listener.names=CONTROLLER
            sasl.enabled.mechanisms=SCRAM-SHA-512
            listener.name.guarded.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
            ssl.keystore.type=PEM
            ssl.keystore.location={self.dir / "identity.pem"}
            log.dirs={self.dir / str(number)}
            log.cleaner.min.compaction.lag.ms=3600000
            num.partitions=3
            default.replication.factor={self.count}
            min.insync.replicas={majority}
            transaction.state.log.replication.factor={self.count}
            transaction.state.log.min.isr={majority}
            transaction.state.log.num.partitions=3
            metric.reporters=
            """)
        login = f"SCRAM-SHA-512=[name={USER},password={PASSWORD}]"
        words = ["format", "--cluster-id", "ZnJlc2hldC10ZXN0LWthZg", "--config", settings, "--add-scram", login]
        return subprocess.Popen([*JAVA, "kafka.tools.StorageTool", *words], stdout=subprocess.DEVNULL)


class Producer:
    """Makes topics and writes to them. It belongs to one thread."""

    def __init__(self, brokers):
        command = [*JAVA, "testing/bugs/LineProducer.java", brokers.plain]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        _cleanups.append(self.process.kill)

    def ask(self, verb, topic, number=0, *words):
        """`create` and `grow` take a count of partitions, and `trim` the one to empty. There is also `delete`."""
        print(verb, topic, number, *words, file=self.process.stdin)
        return next(line[2:].strip() for line in self.process.stdout if line.startswith("= "))

    def send(self, topic, key, value, partition=0, millis="-", wait=True):
        """Gives the record's place, as `freshet.wait_for` takes it."""
        parts = (
            "-" if each is None else (each if isinstance(each, bytes) else each.encode()).hex() for each in (key, value)
        )
        return f"{topic}:{partition}:{self.ask('send' if wait else 'queue', topic, partition, millis, *parts)}"
