package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresPrograms;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
    private static TestCluster cluster;
    private static Path certificate;

    @BeforeAll
    static void start(@TempDir Path folder) {
        Program.freshet("certificate", "127.0.0.1,localhost", "--out", folder).succeeded();
        Path own = folder.resolve("127.0.0.1");
        certificate = own.resolve("ca.crt");
        cluster = TestCluster.start(
                List.of("a"),
                "--set=client_tls=on",
                "--set=link_tls=on",
                "--set=tls.ca=" + certificate,
                "--set=tls.certificate=" + own.resolve("tls.crt"),
                "--set=tls.key=" + own.resolve("tls.key"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static Client connect(String options) throws SQLException {
        return new Client(DriverManager.getConnection(
                "jdbc:postgresql://" + cluster.gateway(1) + "/freshet?" + options,
                "freshet",
                cluster.gateway(1).password()));
    }

    @Test
    void sqlClientsVerifyTheGatewayAndBindThePasswordToIt() throws SQLException {
        String verified = "sslmode=verify-full&sslrootcert=" + certificate;
        try (Client client = connect(verified + "&channelBinding=require")) {
            assertThat(client.value("SELECT length(x) FROM (SELECT repeat('x', 99) AS x) t"))
                    .isEqualTo("99");
        }
        try (Client client = connect("sslmode=require&channelBinding=disable")) {
            assertThat(client.value("SELECT repeat('x', 1000000)")).hasSize(1_000_000);
        }
        String url = cluster.url() + "?" + verified + "&channel_binding=require";
        assertThat(Program.run(List.of(PostgresPrograms.find("psql").toString(), url, "-XAtc", "SELECT 1"))
                        .succeeded())
                .isEqualTo("1");
    }

    @Test
    void anEncryptedSessionCanMoveToTheLoopsForCommits() throws SQLException {
        try (Client client = connect("sslmode=require")) {
            String table = cluster.config().sources().getFirst() + ".moved";
            client.run("CREATE TABLE " + table + " (id integer PRIMARY KEY)");
            for (int id = 0; id < 20; id++) {
                client.run("INSERT INTO " + table + " VALUES (" + id + ")");
            }
            assertThat(client.value("SELECT repeat('x', 100000 * count(*)::int) FROM " + table))
                    .hasSize(2_000_000);
        }
    }

    @Test
    void plainSqlIsRefusedBeforeAnyPassword() {
        assertThatThrownBy(() -> connect("sslmode=disable")).hasMessageContaining("only over TLS");
    }

    @Test
    void httpIsServedOnlyOverTls() throws Exception {
        String address = "://127.0.0.1:" + cluster.config().node("gateway-1").httpPort() + "/healthz";
        try (HttpClient http =
                HttpClient.newBuilder().sslContext(trusting(certificate)).build()) {
            assertThat(http.send(
                                    HttpRequest.newBuilder(URI.create("https" + address))
                                            .build(),
                                    BodyHandlers.ofString())
                            .body())
                    .isEqualTo("ok\n");
            assertThatThrownBy(() -> http.send(
                            HttpRequest.newBuilder(URI.create("http" + address)).build(), BodyHandlers.ofString()))
                    .isInstanceOf(IOException.class);
        }
    }

    private static SSLContext trusting(Path certificate) throws Exception {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        try (InputStream pem = Files.newInputStream(certificate)) {
            trusted.setCertificateEntry(
                    "gateway", CertificateFactory.getInstance("X.509").generateCertificate(pem));
        }
        TrustManagerFactory managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        managers.init(trusted);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, managers.getTrustManagers(), null);
        return context;
    }
}
