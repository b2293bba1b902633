package io.freshet.servers;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * A throwaway Kafka broker in a process of its own, on free loopback ports. It runs from the jars of {@code org.apache.kafka:kafka_2.13},
 * which must be in {@code FRESHET_KAFKA_CLASSPATH} or else on this JVM's class path. It ends with this JVM.
 */
public final class KafkaBroker implements AutoCloseable {
    public static final String CLASS_PATH = "FRESHET_KAFKA_CLASSPATH";

    private static final List<String> SMALL = List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
    private static final List<String> LOADED = List.of("-Xms2g", "-Xmx2g", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20");
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Duration POLL = Duration.ofMillis(50);

    private final int port = ReservedPorts.next();
    private final int loginPort = ReservedPorts.next();
    private final int controllerPort;
    private final boolean isFirst;
    private final List<String> settings;
    private final Path folder;
    private final List<String> javaOptions;
    private Process process;

    private KafkaBroker(List<String> javaOptions, List<String> settings, int id, int controllerPort)
            throws IOException {
        this.settings = settings;
        this.controllerPort = controllerPort;
        this.isFirst = id == 1;
        this.javaOptions = javaOptions;
        folder = Files.createTempDirectory("freshet-kafka");
        Files.writeString(
                folder.resolve("broker.properties"),
                """
            process.roles=%5$s
                node.id=%6$d
            controller.quorum.bootstrap.servers=127.0.0.1:%2$d
            listeners=CLIENTS://127.0.0.1:%1$d,LOGIN://127.0.0.1:%3$d%7$s
            listener.security.protocol.map=CLIENTS:PLAINTEXT,CONTROLLER:PLAINTEXT,LOGIN:PLAINTEXT
            inter.broker.listener.name=CLIENTS
            controller.listener.names=CONTROLLER
            log.dirs=%4$s
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            log.cleaner.dedupe.buffer.size=16000000
            metric.reporters=
            """.formatted(
                                        port,
                                        controllerPort,
                                        loginPort,
                                        folder.resolve("data"),
                                        isFirst ? "broker,controller" : "broker",
                                        id,
                                        isFirst ? ",CONTROLLER://127.0.0.1:" + controllerPort : "")
                        + String.join("\n", settings));
        process = launch();
    }

    /** A broker with further lines for its properties. */
    public static KafkaBroker start(String... settings) {
        return start(SMALL, List.of(settings), 1, ReservedPorts.next());
    }

    /** One with a heap and a compiler for a benchmark. */
    public static KafkaBroker startForLoad() {
        return start(
                LOADED,
                List.of(
                        "socket.send.buffer.bytes=-1",
                        "socket.receive.buffer.bytes=-1",
                        "log.retention.check.interval.ms=2000",
                        "log.initial.task.delay.ms=2000"),
                1,
                ReservedPorts.next());
    }

    private static KafkaBroker start(List<String> javaOptions, List<String> settings, int id, int controllerPort) {
        try {
            return new KafkaBroker(javaOptions, settings, id, controllerPort);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Another broker of its cluster, with an id from 2 up. The first stays the only controller. */
    public KafkaBroker join(int id) {
        return start(javaOptions, settings, id, controllerPort);
    }

    /** As {@code host:port}. */
    public String address() {
        return "127.0.0.1:" + port;
    }

    /** That of the listener {@code LOGIN}, which the settings may have ask for a password. */
    public String loginAddress() {
        return "127.0.0.1:" + loginPort;
    }

    /** All that it stores. */
    public Path data() {
        return folder.resolve("data");
    }

    /** The file that has a partition's first records. */
    public Path firstSegmentOf(String topic, int partition) {
        return data().resolve(topic + "-" + partition, "%020d.log".formatted(0));
    }

    public long pid() {
        return process.pid();
    }

    public void kill() {
        process.destroyForcibly().onExit().join();
    }

    /** Starts it after a {@link #kill}, with its data and its ports. */
    public void startAgain() {
        try {
            process = launch();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        kill();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Process launch() throws IOException {
        Path log = folder.resolve("broker.log");
        String classPath = System.getenv().getOrDefault(CLASS_PATH, System.getProperty("java.class.path"))
                + File.pathSeparator
                + Path.of(URI.create(KafkaBroker.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toString()));
        Process started = new ProcessBuilder(Stream.of(
                                List.of(Path.of(System.getProperty("java.home"), "bin", "java")
                                        .toString()),
                                javaOptions,
                                List.of(
                                        "-cp",
                                        classPath,
                                        Launcher.class.getName(),
                                        folder.resolve("broker.properties").toString()),
                                isFirst ? List.of("--standalone") : List.<String>of())
                        .flatMap(List::stream)
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        for (long polls = PATIENCE.dividedBy(POLL); polls > 0 && started.isAlive(); polls--) {
            try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
                return started;
            } catch (IOException _) {
                LockSupport.parkNanos(POLL.toNanos());
            }
        }
        started.destroyForcibly();
        throw new IllegalStateException("the Kafka broker did not start:\n" + Files.readString(log));
    }

    /** The broker's process. Its input is a pipe from the JVM that started it. */
    static final class Launcher {
        private Launcher() {}

        public static void main(String[] args) throws ReflectiveOperationException {
            Thread.ofPlatform().daemon().start(() -> {
                try {
                    System.in.transferTo(OutputStream.nullOutputStream());
                } catch (IOException _) {
                    // That JVM has gone all the same.
                }
                Runtime.getRuntime().halt(0);
            });
            String[] format = Stream.concat(
                            Stream.of(
                                    "format",
                                    "--ignore-formatted",
                                    "--cluster-id",
                                    "ZnJlc2hldC10ZXN0LWthZg",
                                    "--config"),
                            Stream.of(args))
                    .toArray(String[]::new);
            Class.forName("kafka.tools.StorageTool")
                    .getMethod("execute", String[].class, PrintStream.class)
                    .invoke(null, format, System.out);
            Class.forName("kafka.Kafka").getMethod("main", String[].class).invoke(null, (Object)
                    new String[] {args[0]});
        }
    }
}
