package io.freshet.e2e.kafka;

import static io.freshet.e2e.kafka.KafkaTrial.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.KafkaBroker;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listener that wants TLS, a client certificate and a login, all at once. */
class KafkaAccessTest {
    private static final String CERTIFICATES = """
            set -e; cd "$0"
            new() { openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out $1.key; }
            for name in ca other; do new $name; openssl req -x509 -key $name.key -subj /CN=$name -out $name.crt; done
            echo subjectAltName=IP:127.0.0.1 > names
            for name in broker client; do
              new $name; openssl req -new -key $name.key -subj /CN=$name | openssl x509 -req -CA ca.crt -CAkey ca.key -extfile names -out $name.crt
            done
            cat broker.key broker.crt > broker.pem""";

    private static Path files;
    private static KafkaBroker broker;
    private static WebStandIn issuer;
    private static KafkaTrial trial;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        files = folder;
        Program.run(List.of("bash", "-c", CERTIFICATES, folder.toString())).succeeded();
        String module = "listener.name.login.%s.sasl.jaas.config=org.apache.kafka.common.security.%s required%s;";
        broker = KafkaBroker.start(
                "listener.security.protocol.map=CLIENTS:PLAINTEXT,CONTROLLER:PLAINTEXT,LOGIN:SASL_SSL",
                "sasl.enabled.mechanisms=SCRAM-SHA-512,OAUTHBEARER",
                module.formatted("scram-sha-512", "scram.ScramLoginModule", ""),
                module.formatted(
                        "oauthbearer",
                        "oauthbearer.OAuthBearerLoginModule",
                        " unsecuredLoginStringClaim_sub=\"broker\""),
                "listener.name.login.ssl.client.auth=required",
                "ssl.keystore.type=PEM",
                "ssl.keystore.location=" + folder.resolve("broker.pem"),
                "ssl.truststore.type=PEM",
                "ssl.truststore.location=" + folder.resolve("ca.crt"));
        issuer = new WebStandIn("app:sesame");
        issuer.answers.put("/token", () -> Map.of("access_token", token(), "expires_in", 3600));
        trial = new KafkaTrial(TestCluster.shared(), broker.address());
        trial.admin
                .alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(
                        "app", new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096), "sesame")))
                .all()
                .get();
        trial.createTopic("guarded", 1);
        trial.send("guarded", 0, null, "{'n': 1}");
    }

    @AfterAll
    static void stop() {
        trial.close();
        issuer.close();
        broker.close();
    }

    /** A JWT without a signature, which a broker takes if it has no validator. */
    private static String token() {
        return Stream.of(
                        "{\"alg\":\"none\"}",
                        "{\"sub\":\"app\",\"exp\":" + (Instant.now().getEpochSecond() + 3600) + "}",
                        "")
                .map(part -> Base64.getUrlEncoder().withoutPadding().encodeToString(part.getBytes(UTF_8)))
                .collect(Collectors.joining("."));
    }

    private static String scram() {
        return "brokers '%s', sslrootcert '%2$s/ca.crt', sslcert '%2$s/client.crt', sslkey '%2$s/client.key', user 'app', password 'sesame'"
                .formatted(broker.loginAddress(), files);
    }

    private static String oauth() {
        return scram() + ", oauth_token_url '" + issuer.url() + "/token', oauth_scope 'kafka'";
    }

    /** A source reads a topic, and a sink writes its view to another, which the source reads too. */
    @ParameterizedTest
    @ValueSource(strings = {"scram", "oauth"})
    void aSourceAndASinkLogInAlike(String name) throws Exception {
        String access = name.equals("scram") ? scram() : oauth();
        eventually(() -> trial.sql("CREATE SOURCE IF NOT EXISTS %s FROM KAFKA (%s)".formatted(name, access)));
        trial.sql(
                "CREATE TABLE %s.sent (n int) WITH (topic = 'guarded')".formatted(name),
                "CREATE MATERIALIZED VIEW by_%1$s AS SELECT n, n + 1 AS m FROM %1$s.sent".formatted(name),
                "CREATE SINK by_%1$s FROM by_%1$s INTO KAFKA (%2$s, topic '%1$s', key (n))".formatted(name, access));
        eventually(() ->
                trial.sql("CREATE TABLE %1$s.back (n int PRIMARY KEY, m int) WITH (topic = '%1$s')".formatted(name)));
        eventually(() -> assertThat(trial.sql("TABLE " + name + ".back")).containsExactly("1|2"));
        assertThat(String.join("", trial.sql("SELECT statement FROM freshet.definitions")))
                .contains("client.key")
                .doesNotContain("sesame");
        trial.sql("DROP SOURCE " + name + " CASCADE");
    }

    @Test
    void namesWhatIsWrongWithALogin() {
        String create = "CREATE SOURCE unmade FROM KAFKA (%s)";
        trial.assertRefused(
                "55000", "the brokers refuse the login", create.formatted(scram().replace("sesame", "wrong")));
        trial.assertRefused("08006", "the issuer answered 401", create.formatted(oauth().replace("sesame", "wrong")));
        trial.assertRefused(
                "55000", "the TLS handshake failed", create.formatted(scram().replace("ca.crt", "other.crt")));
        trial.assertRefused("55000", "is missing", create.formatted(scram().replace("client.key", "absent.key")));
        trial.assertRefused("22023", "go together", create.formatted(scram().replace("sslkey", "oauth_scope")));
        trial.assertRefused(
                "22023",
                "must be an https URL",
                create.formatted(oauth().replace(issuer.url(), "http://issuer.invalid")));
    }
}
