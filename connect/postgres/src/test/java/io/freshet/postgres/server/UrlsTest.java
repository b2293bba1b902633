package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.SourceOption;
import io.freshet.connect.api.SealedPasswords;
import io.freshet.core.SqlException;
import io.freshet.runtime.config.ClusterConfig;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UrlsTest {
    private final ClusterConfig config = ClusterConfig.of(List.of());

    @Test
    void aPasswordIsDecodedAndOnlyTheClustersSecretOpensIt() throws SQLException {
        ServerUrl server = Urls.parse("primary", "postgresql://me:a%2Fb+c@d@db_1.example/?sslmode=require", config);
        ClusterConfig other = ClusterConfig.of(List.of());
        SourceDef moved =
                SealedPasswords.reseal(PostgresSourceOptions.define(1, "s", List.of(server), "p"), config, other);

        assertThat(server).hasToString("db_1.example:5432");
        assertThat(server.database()).isEqualTo("me");
        assertThat(server.parameters()).isEqualTo(Map.of("sslmode", "require"));
        assertThat(Urls.passwordOf(server, config)).isEqualTo("a/b+c@d");
        assertThatThrownBy(() -> Urls.passwordOf(server, other)).hasMessageContaining("another cluster secret");
        assertThat(Urls.passwordOf(moved.servers().getFirst(), other)).isEqualTo("a/b+c@d");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        192.0.2.1/d                         | {sslmode=verify-full, sslrootcert=system}
        192.0.2.1/d?sslrootcert=ca.pem      | {sslmode=verify-ca, sslrootcert=ca.pem}
        192.0.2.1/d?sslmode=prefer          | {sslmode=prefer}
        192.0.2.1/d?channel_binding=require | {channel_binding=require}
        127.0.0.2/d                         | {}
        [::1]/d                             | {}
        """)
    void aDistantServerIsVerifiedUnlessItsUrlSaysOtherwise(String url, String parameters) {
        assertThat(new TreeMap<>(
                        Urls.parse("primary", "postgres://me@" + url, config).parameters()))
                .hasToString(parameters);
    }

    @Test
    void aSecretOfAnyKindOfSourceIsSealedAgainForAnotherCluster() {
        ClusterConfig other = ClusterConfig.of(List.of());
        SourceOption secret = new SourceOption.Secret("token", SealedPasswords.seal("hunter2", config));

        SourceDef moved = SealedPasswords.reseal(new SourceDef(1, "s", "other", List.of(secret)), config, other);

        assertThat(SealedPasswords.open(((SourceOption.Secret) moved.options().getFirst()).sealed(), other))
                .contains("hunter2");
    }

    @Test
    void parametersMayGiveAnyPartAndAKeysPasswordIsSealedToo() throws SQLException {
        ServerUrl server = Urls.parse(
                "primary",
                "postgresql://?host=::1&port=6&user=me&dbname=d&sslpassword=hunter2&sslrootcert=system&keepalives=1",
                config);
        ClusterConfig other = ClusterConfig.of(List.of());
        SourceDef moved =
                SealedPasswords.reseal(PostgresSourceOptions.define(1, "s", List.of(server), "p"), config, other);

        assertThat(server).hasToString("[::1]:6");
        assertThat(server.database()).isEqualTo("d");
        assertThat(server.parameters()).containsEntry("sslmode", "verify-full").doesNotContainValue("hunter2");
        assertThat(Urls.properties(moved.servers().getFirst(), other)).containsEntry("sslpassword", "hunter2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "host=db password=hunter2",
                "postgres://me:hunter2/x@db/d",
                "postgres://me:hunter2%@db/d",
                "postgres://me:hunter2@db:99999/d",
                "postgres://me:hunter2@db/d?loggerFile=x",
                "postgres://me:hunter2@one:5432,two:5432/d",
                "postgres://me:hunter2@/d?host=/run/postgresql",
                "postgres://me@db/d?sslmode=hunter2",
                "postgres://me:hunter2@db/d%00",
                "postgres://me:hunter2@db/d?service=x",
                "postgres://me:hunter2@db/d?sslnegotiation=direct",
                "postgres://me:hunter2@db/d?sslrootcert=system&sslmode=require",
                "postgres://:hunter2@db/d"
            })
    void aBadUrlIsRefusedWithoutBeingQuoted(String url) {
        assertThatThrownBy(() -> Urls.parse("primary", url, config))
                .isInstanceOf(SqlException.class)
                .hasMessageNotContaining("hunter2");
    }
}
