package io.freshet.runtime.real;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.Versions;
import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.admin.AdminClient;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Protocol;
import io.freshet.runtime.tls.Identity;
import io.freshet.runtime.tls.Tls;
import io.freshet.servers.ReservedPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NodeProcessTest {
    record Note(int number, byte[] padding) {}

    private static final Protocol<Note, Note> ECHO = Protocol.of("echo", 1, Note.class, Note.class);
    private static final int CLOSED = -1;
    private static final int WRITABLE = -2;
    private static final int HANG_UP = -3;

    @TempDir
    Path folder;

    private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    private final List<AutoCloseable> started = new ArrayList<>();
    private ClusterConfig config = ClusterConfig.of(List.of(
                    NodeSpec.worker(1, "127.0.0.1", ReservedPorts.next()),
                    NodeSpec.worker(2, "127.0.0.1", ReservedPorts.next())))
            .withAllowFaults(true);

    /** A link to worker-1, and what it has heard. */
    private static final class Client implements Link.Listener<Note> {
        final BlockingQueue<Integer> heard = new LinkedBlockingQueue<>();
        final Env env;
        final Link<Note> link;

        Client(Env env, Protocol<Note, Note> protocol) {
            this.env = env;
            this.link = on(env, () -> env.network().connect("worker-1", protocol, this));
        }

        void send(int number, int size) {
            env.execute(() -> link.send(new Note(number, new byte[size])));
        }

        int next() throws InterruptedException {
            int event = heard.take();
            return event == WRITABLE ? next() : event;
        }

        @Override
        public void onMessage(Note note) {
            heard.add(note.number());
        }

        @Override
        public void onWritable() {
            heard.add(WRITABLE);
        }

        @Override
        public void onClosed() {
            heard.add(CLOSED);
        }
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : started) {
            each.close();
        }
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"on", "off"})
    void messagesOfAnySizeArriveInOrderAndBeforeTheClose(String tls) throws Exception {
        config = config.withSetting("link_tls", tls);
        start("worker-1");
        Client client = new Client(tool(config), ECHO);
        for (int i = 0; i < 2000; i++) {
            client.send(i, i % 500 == 0 ? 6 << 20 : i);
        }
        client.send(HANG_UP, 0);
        client.send(0, 1 << 20);
        for (int i = 0; i < 2000; i++) {
            assertThat(client.next()).isEqualTo(i);
        }
        assertThat(client.next()).isEqualTo(CLOSED);
    }

    private ClusterConfig withCertificate(Identity trusted, Identity own) throws IOException {
        Path files = Files.createTempDirectory(folder, "tls");
        trusted.save(files.resolve("ca.crt"), files.resolve("ca.key"));
        own.save(files.resolve("tls.crt"), files.resolve("tls.key"));
        return config.withSetting("link_tls", "on")
                .withSetting("tls.ca", files.resolve("ca.crt"))
                .withSetting("tls.certificate", files.resolve("tls.crt"))
                .withSetting("tls.key", files.resolve("tls.key"));
    }

    private int echoTo(ClusterConfig caller) throws InterruptedException {
        Client client = new Client(tool(caller), ECHO);
        client.send(1, 0);
        return client.next();
    }

    @Test
    void withAnAuthorityTheSecretAloneOpensNoLink() throws Exception {
        Identity authority = Identity.authority();
        Identity other = Identity.authority();
        config = withCertificate(authority, authority.issue(List.of("127.0.0.1")));
        start("worker-1");
        assertThat(echoTo(withCertificate(authority, authority.issue(List.of("laptop")))))
                .isOne();
        assertThat(echoTo(withCertificate(authority, other.issue(List.of("laptop")))))
                .isEqualTo(CLOSED);
        assertThat(echoTo(withCertificate(other, authority.issue(List.of("laptop")))))
                .isEqualTo(CLOSED);
        assertThat(echoTo(config.withSetting("tls.ca", ""))).isEqualTo(CLOSED);
    }

    @Test
    void aCertificateForAnotherHostIsRefused() throws Exception {
        Identity authority = Identity.authority();
        config = withCertificate(authority, authority.issue(List.of("elsewhere")));
        start("worker-1");
        assertThat(echoTo(config)).isEqualTo(CLOSED);
    }

    @ParameterizedTest
    @CsvSource({"raft, 1", "format-99, 99"})
    void aFolderOfAnotherFormatIsRefused(String entry, String format) throws IOException {
        Path old = Files.createDirectories(folder.resolve("old"));
        Files.createFile(old.resolve(entry));
        assertThatThrownBy(() -> NodeProcess.start(config, "worker-1", old, _ -> null))
                .hasMessageContaining("holds data of format " + format + ",");
    }

    @Test
    void aListenerThatStopsReadingHearsNothingUntilItResumes() throws Exception {
        start("worker-1");
        Client client = new Client(tool(config), ECHO);
        client.env.execute(() -> client.link.setReading(false));
        client.send(1, 0);
        client.send(HANG_UP, 0);
        assertThat(client.heard.poll(300, MILLISECONDS)).isNull();
        client.env.execute(() -> client.link.setReading(true));
        assertThat(List.of(client.next(), client.next())).containsExactly(1, CLOSED);
    }

    @Test
    void linksCloseWithoutTheSecretTheVersionOrTheNode() throws Exception {
        assertThat(new Client(tool(config), ECHO).next()).isEqualTo(CLOSED);
        start("worker-1");
        Client stranger =
                new Client(tool(new ClusterConfig(1, "guess", true, config.settings(), config.nodes())), ECHO);
        stranger.send(1, 0);
        assertThat(stranger.next()).isEqualTo(CLOSED);
        assertThat(new Client(tool(config), Protocol.of("echo", 2, Note.class, Note.class)).next())
                .isEqualTo(CLOSED);
    }

    @Test
    void aClientOfAnotherProtocolIsDroppedAndHarmsNobody() throws Exception {
        start("worker-1");
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), config.node("worker-1").port())) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(100);
        }
        Client client = new Client(tool(config), ECHO);
        client.send(7, 0);
        assertThat(client.next()).isEqualTo(7);
    }

    @Test
    void linksAreEncryptedByDefaultBeyondLoopback() {
        assertThat(List.of("127.0.0.1", "::1", "localhost", "192.0.2.7", "db.example"))
                .map(host -> Tls.isOn(ClusterSetting.LINK_TLS, NodeSpec.worker(1, host, 1), config))
                .containsExactly(false, false, false, true, true);
    }

    @Test
    void aProofHoldsOnlyForTheCertificateThatItWasMadeWith() {
        Handshake.Challenge challenge = new Handshake.Challenge(1, Handshake.nonce());
        Handshake.Intent intent = new Handshake.Intent("a", "here:1", "b", "echo v1", Handshake.nonce());
        Handshake.Claim seen = new Handshake.Claim(Handshake.Side.CALLER, challenge, intent, new byte[] {1});
        Handshake.Claim shown = new Handshake.Claim(Handshake.Side.CALLER, challenge, intent, new byte[] {2});
        assertThat(seen.isProvedBy(seen.prove("secret"), "secret")).isTrue();
        assertThat(shown.isProvedBy(seen.prove("secret"), "secret")).isFalse();
    }

    @Test
    void aNodeThatWasReplacedIsShutOutAndItsHeirLetIn() throws Exception {
        start("worker-1");
        Env old = start("worker-2");
        Client before = new Client(old, ECHO);
        before.send(1, 0);
        assertThat(before.next()).isOne();

        NodeSpec heir = config.node("worker-2").at("127.0.0.1", ReservedPorts.next());
        Membership moved = config.membership().apply(Membership.Change.joining(List.of(heir)));
        new AdminClient(tool(config)).announce(moved);
        assertThat(before.next()).isEqualTo(CLOSED);
        assertThat(new Client(old, ECHO).next()).isEqualTo(CLOSED);

        config = config.with(moved);
        Client after = new Client(start("worker-2"), ECHO);
        after.send(2, 0);
        assertThat(after.next()).isEqualTo(2);
    }

    @Test
    void aVoterThatWasReplacedWhileItWasDownHearsOfThatFromItsPeers() throws Exception {
        ClusterConfig first = config.withNodes(List.of(
                NodeSpec.controller(1, "127.0.0.1", ReservedPorts.next()),
                NodeSpec.controller(2, "127.0.0.1", ReservedPorts.next())));
        NodeSpec heir = first.node("controller-2").at("127.0.0.1", ReservedPorts.next());
        config = first.with(first.membership().apply(Membership.Change.joining(List.of(heir))));
        start("controller-1");
        config = first;
        Env old = start("controller-2");

        while (old.config().epoch() == first.epoch()) {
            Thread.sleep(20);
        }
        assertThat(old.config().node("controller-2").address()).isEqualTo(heir.address());
    }

    @Test
    void aCutStallsLinksWithBackPressureAndHealingLosesNothing() throws Exception {
        start("worker-1");
        Env other = start("worker-2");
        AdminClient admin = new AdminClient(tool(config));
        admin.isolate(List.of("worker-1"));
        Client client = new Client(other, ECHO);
        client.send(1, 5 << 20);
        assertThat(client.heard.poll(300, MILLISECONDS)).isNull();
        assertThat(on(other, client.link::isWritable)).isFalse();
        assertThat(admin.status(ofSeconds(20))).containsOnlyKeys("worker-1", "worker-2");

        admin.heal();
        assertThat(client.heard.take()).isEqualTo(WRITABLE);
        assertThat(client.next()).isOne();
    }

    @Test
    void aNodeThatMissedTheHealingLearnsOfItFromAnother() throws Exception {
        start("worker-1");
        Env other = start("worker-2");
        new AdminClient(tool(config)).isolate(List.of("worker-1"));
        new AdminClient(tool(config.withNodes(List.of(config.node("worker-2"))))).heal();
        Client client = new Client(other, ECHO);
        client.send(1, 0);
        assertThat(client.next()).isOne();
    }

    @Test
    void statusSkipsDeadNodesAndFaultsNeedPermission() throws Exception {
        config = config.withAllowFaults(false);
        start("worker-1");
        AdminClient admin = new AdminClient(tool(config));
        NodeStatus status = new NodeStatus(true, false, 42, "");
        assertThat(admin.status(ofSeconds(20)))
                .isEqualTo(Map.of(
                        "worker-1",
                        new AdminClient.Report(ProcessHandle.current().pid(), status)));
        assertThat(admin.firstFormat(List.of("worker-2", "worker-1"), ofSeconds(20)))
                .contains(Versions.OF_THIS_BUILD.newest());
        assertThat(admin.firstFormat(List.of("worker-2"), ofSeconds(20))).isEmpty();
        assertThatThrownBy(admin::heal).hasMessageContaining("--allow-faults");
        assertThatThrownBy(() -> admin.lag("worker-2", Duration.ZERO)).hasMessage("worker-2 is not answering");
    }

    @Test
    void anExceptionOnALoopOrInOffloadedWorkIsFatal() throws Exception {
        Env env = start("worker-1");
        env.execute(() -> env.offload(() -> env.disk().rename("missing", "other"), () -> {}));
        assertThat(failures.take()).hasMessageContaining("cannot rename");
        env.execute(() -> env.schedule(Duration.ZERO, () -> env.config().node("nobody")));
        assertThat(failures.take()).hasMessageContaining("nobody");
    }

    @Test
    void aTaskThatKeepsQueueingItselfStarvesNeitherSocketsNorTimers() throws Exception {
        start("worker-1");
        Client client = new Client(tool(config), ECHO);
        spin(client.env);
        client.env.execute(() -> client.env.schedule(Duration.ofMillis(1), () -> client.send(3, 0)));
        assertThat(client.heard.poll(30, SECONDS)).isEqualTo(3);
    }

    private static void spin(Env env) {
        env.execute(() -> spin(env));
    }

    /** Starts a node that echoes on a second loop, and returns its first. */
    @Test
    void aLoopIsBusyWhileItIsKeptFromItsCoreAndNotWhileItIsIdle() throws Exception {
        NettyEnv loop = (NettyEnv) tool(config);
        long began = System.nanoTime();
        long first = on(loop, loop::busyNanos);
        long held = on(loop, () -> {
            long start = System.nanoTime();
            LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
            return System.nanoTime() - start;
        });
        Thread.sleep(600);
        long busy = on(loop, loop::busyNanos) - first;
        assertThat(busy)
                .isBetween(
                        held, System.nanoTime() - began - Duration.ofMillis(300).toNanos());
    }

    private Env start(String name) throws IOException {
        CompletableFuture<Env> serving = new CompletableFuture<>();
        started.add(NodeProcess.start(
                config,
                name,
                folder.resolve(name + "-" + started.size()),
                env -> {
                    Env fork = env.fork("echo");
                    fork.execute(() -> {
                        fork.network().serve(ECHO, link -> note -> echo(fork, link, note));
                        serving.complete(env);
                    });
                    return () -> new NodeStatus(true, false, 42, "");
                },
                failures::add));
        return serving.join();
    }

    private static void echo(Env loop, Link<Note> link, Note note) {
        assertThat(loop.inLoop()).isTrue();
        if (note.number() == HANG_UP) {
            link.close();
        }
        link.send(note);
    }

    private Env tool(ClusterConfig toolConfig) {
        NettyEnv env = NettyEnv.tool(toolConfig, "test", failures::add);
        started.add(env::close);
        return env;
    }

    private static <T> T on(Env env, Supplier<T> query) {
        return CompletableFuture.supplyAsync(query, env).join();
    }
}
