package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.ServerUrl;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.servers.PostgresPrograms;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gives each URL to libpq and to Freshet. */
class LibpqTlsTest {
    private static final String CERTIFICATES = """
            set -e
            new() { openssl ecparam -name prime256v1 -genkey -out $1.key; }
            sign() { openssl req -new -key $1.key -subj /CN=$2 | openssl x509 -req -CA ca.crt -CAkey ca.key -out $1.crt; }
            for name in ca other; do new $name; openssl req -x509 -key $name.key -subj /CN=$name -out $name.crt; done
            new server; sign server localhost
            new ec; sign ec holder
            openssl genrsa -traditional -out rsa.key; sign rsa holder
            openssl pkcs8 -topk8 -in ec.key -passout pass:open -out sealed.key
            openssl rsa -traditional -aes128 -in rsa.key -passout pass:open -out old.key
            openssl pkcs8 -topk8 -nocrypt -in rsa.key -outform DER -out der.key
            chmod 600 *.key
            printf '[ca]\\ndefault_ca=c\\n[c]\\ndatabase=index\\ndefault_md=sha256\\ndefault_crl_days=2\\n' > ca.conf; : > index
            ca() { openssl ca -config ca.conf -cert ca.crt -keyfile ca.key "$@"; }
            ca -gencrl -out none.crl; ca -revoke server.crt; ca -gencrl -out server.crl
            mkdir lists; cp server.crl lists; openssl rehash lists""";

    private static final PostgresServer SERVER = PostgresServer.start("timezone = 'Asia/Tokyo'");

    @TempDir
    @SuppressWarnings("NullAway.Init")
    static Path folder;

    private final ClusterConfig config = ClusterConfig.of(List.of());

    @BeforeAll
    static void requireTls() throws IOException, InterruptedException {
        assertThat(succeeds(folder, "bash", "-c", CERTIFICATES)).isTrue();
        for (String name : List.of("server.crt", "server.key", "ca.crt")) {
            SERVER.putFile(name, Files.readString(folder.resolve(name)));
        }
        SERVER.execute(
                "postgres",
                "CREATE ROLE holder LOGIN",
                "ALTER SYSTEM SET ssl = on",
                "ALTER SYSTEM SET ssl_ca_file = 'ca.crt'");
        SERVER.stop("fast");
        SERVER.putFile("pg_hba.conf", "hostssl all holder all cert\nhostssl all all all scram-sha-256\n");
        SERVER.startAgain();
    }

    @AfterAll
    static void stop() {
        SERVER.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sslmode=require",
                "sslmode=require&sslrootcert=~ca.crt",
                "sslmode=verify-full&sslrootcert=~ca.crt&host=localhost",
                "sslmode=verify-ca&sslrootcert=~ca.crt&sslcrl=~none.crl",
                "sslmode=require&channel_binding=require&connect_timeout=10&application_name=shop",
                "require_auth=scram-sha-256&gssencmode=prefer&options=-c%20work_mem%3D8MB&target_session_attrs=any",
                "ssl=true&ssl_max_protocol_version=TLSv1.2",
                "user=holder&sslcert=~ec.crt&sslkey=~ec.key",
                "user=holder&sslcert=~ec.crt&sslkey=~sealed.key&sslpassword=open",
                "user=holder&sslcert=~rsa.crt&sslkey=~rsa.key",
                "user=holder&sslcert=~rsa.crt&sslkey=~old.key&sslpassword=open",
                "user=holder&sslcert=~rsa.crt&sslkey=~der.key"
            })
    void bothLogIn(String parameters) throws Exception {
        assertThat(libpqLogsIn(parameters)).isTrue();
        logIn(parameters);
        assertThat(DefaultZone.of(server(parameters), config)).isEqualTo("Asia/Tokyo");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sslmode=require&sslrootcert=~other.crt",
                "sslmode=allow&sslrootcert=~other.crt",
                "sslrootcert=~other.crt",
                "sslrootcert=system&host=localhost",
                "sslmode=verify-full&sslrootcert=~ca.crt",
                "sslmode=require&sslrootcert=~ca.crt&sslcrl=~server.crl",
                "sslmode=require&sslrootcert=~ca.crt&sslcrldir=~lists",
                "require_auth=md5",
                "user=holder&sslcert=~ec.crt&sslkey=~ec.key&sslcertmode=disable",
                "user=holder&sslcert=~ec.crt&sslkey=~ec.key&sslmode=require&channel_binding=require",
                "user=holder&sslcert=~ec.crt&sslkey=~sealed.key&sslpassword=wrong"
            })
    void bothRefuse(String parameters) throws Exception {
        assertThat(libpqLogsIn(parameters)).isFalse();
        assertThatThrownBy(() -> logIn(parameters)).isInstanceOf(SQLException.class);
        assertThatThrownBy(() -> DefaultZone.of(server(parameters), config)).isInstanceOf(SQLException.class);
    }

    @Test
    void anAuthorityThatIsNamedAndMissingIsNotDoneWithout() {
        assertThatThrownBy(() -> logIn("sslmode=require&sslrootcert=~absent.crt"))
                .hasMessageContaining("absent.crt is missing");
    }

    private void logIn(String parameters) throws SQLException {
        try (Sessions sessions = new Sessions(config)) {
            sessions.open(server(parameters), Duration.ofSeconds(30));
        }
    }

    private ServerUrl server(String parameters) {
        return Urls.parse("primary", url(parameters), config);
    }

    private static boolean libpqLogsIn(String parameters) throws IOException, InterruptedException {
        return succeeds(folder, PostgresPrograms.find("psql").toString(), "-Xwc", "SELECT", url(parameters));
    }

    private static String url(String parameters) {
        return SERVER.url("postgres") + "?" + parameters.replace("~", folder + "/");
    }

    static boolean succeeds(Path directory, String... command) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
        builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD);
        return builder.start().waitFor() == 0;
    }
}
