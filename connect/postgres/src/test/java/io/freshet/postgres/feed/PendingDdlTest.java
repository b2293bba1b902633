package io.freshet.postgres.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ServerUrl;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Urls;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.servers.PostgresServer;
import io.freshet.servers.Relay;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PendingDdlTest {
    private final ClusterConfig config = ClusterConfig.of(List.of());

    @ParameterizedTest
    @CsvSource({
        "CREATE TEMPORARY TABLE work (); DROP TABLE work, 0",
        "DROP TABLE other; DROP FUNCTION f, 0",
        "CREATE INDEX ON t (id), 1",
        "DROP TYPE mood, 1",
        "ALTER PUBLICATION p ADD TABLE other, 1"
    })
    void anOpenJobCostsOneConnectionAtMostAndNoneUnlessItMayAlterWhatIsPublished(String job, int connections)
            throws Exception {
        PostgresServer postgres = PostgresServer.shared();
        String database;
        try (var made = postgres.newDatabase()) {
            database = made.getCatalog();
        }
        try (Relay relay = new Relay(postgres.port());
                Sessions sessions = new Sessions(config)) {
            ServerUrl server = Urls.parse("primary", postgres.url(database) + "?port=" + relay.port(), config);
            Session control = sessions.open(server, Duration.ofMinutes(1));
            Session open = sessions.open(server, Duration.ofMinutes(1));
            open.execute("""
                    SET search_path = public; CREATE TABLE t (id int); CREATE TABLE other (); CREATE TABLE busy ();
                    CREATE TYPE mood AS ENUM (); CREATE FUNCTION f() RETURNS int RETURN 1; CREATE PUBLICATION p FOR TABLE t""");
            Set<Long> published = Set.of(open.<Long>one("SELECT 't'::regclass::oid", row -> row.getLong(1)));
            open.execute("BEGIN; " + job);
            int before = relay.connections();

            PendingDdl pending = new PendingDdl(sessions, server, control);
            for (int batch = 0; batch < 20; batch++) {
                long after = control.position();
                control.execute("INSERT INTO public.busy DEFAULT VALUES");
                pending.await(published, after, control.position());
            }

            assertThat(relay.connections() - before).isEqualTo(connections);
        }
    }
}
