package io.freshet.checker.trial;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.freshet.checker.cluster.Cluster;
import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.judge.Promise;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A cluster that listens on this machine's own address beyond loopback, and allows no faults. */
final class Network {
    private static final ObjectMapper JSON = new ObjectMapper();

    private Network() {}

    static void play(Scene scene) throws IOException {
        String address = NetworkInterface.networkInterfaces()
                .flatMap(NetworkInterface::inetAddresses)
                .filter(each -> each instanceof Inet4Address && !each.isLoopbackAddress())
                .map(InetAddress::getHostAddress)
                .findFirst()
                .orElseThrow(() -> new Unreached("this machine has no address but loopback"));
        Cluster model = scene.beside("--sources=a").cluster;
        model.down();
        ObjectNode file = (ObjectNode) JSON.readTree(
                Files.readString(model.folder().resolve("cluster.json")).replace("127.0.0.1", address));
        try (Cluster cluster = Cluster.join(
                scene.scratch("exposed"),
                save(scene, file.put("allow_faults", false)).resolve("cluster.json"),
                address)) {
            Gateway gateway = cluster.gateways().getFirst();
            scene.session(gateway, Map.of("sslmode", "require")).persist("SELECT 1");
            Answer plain = scene.session(gateway, Map.of("sslmode", "disable")).attempt("SELECT 1");
            scene.check(Promise.GUARDED, !plain.isOk(), "SQL is served without TLS");
            scene.check(Promise.GUARDED, !scene.tryTo(() -> readPlainly(gateway)), "HTTP is served without TLS");

            List<Node> nodes = cluster.status().nodes(Node::up);
            Scene.require(!nodes.isEmpty(), "no node answers");
            Cluster believer = Cluster.on(save(scene, file.put("allow_faults", true)));
            Node replica = nodes.stream()
                    .filter(node -> node.role().equals("replica"))
                    .findFirst()
                    .orElseThrow(() -> new Unreached("no replica answers"));
            scene.check(
                    Promise.GUARDED,
                    !scene.tryTo(() -> believer.lag(replica, 1)),
                    "a fault was dealt where none is allowed");

            String secret = file.path("secret").asText();
            Cluster stranger = Cluster.on(save(
                    scene,
                    file.put("secret", new StringBuilder(secret).reverse().toString())));
            scene.check(Promise.GUARDED, stranger.status().nodes(Node::up).isEmpty(), "nodes answer a wrong secret");
        }
    }

    /** Gives a new folder that holds this cluster file. */
    private static Path save(Scene scene, ObjectNode file) throws IOException {
        Path folder = Files.createDirectories(scene.scratch("file"));
        JSON.writeValue(folder.resolve("cluster.json").toFile(), file);
        return folder;
    }

    private static void readPlainly(Gateway gateway) throws IOException {
        HttpURLConnection request = gateway.request("/metrics", Duration.ofSeconds(10));
        try {
            request.getInputStream().close();
        } finally {
            request.disconnect();
        }
    }
}
