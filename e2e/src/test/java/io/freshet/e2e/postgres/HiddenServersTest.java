package io.freshet.e2e.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.e2e.watch.Site;
import org.junit.jupiter.api.Test;

/** Only a superuser learns where a source's servers are. */
class HiddenServersTest {
    @Test
    void theConsoleShowsARoleNoAddress() {
        try (Following database =
                Following.start("hidden", Following.shared(0), "CREATE TABLE t (id int PRIMARY KEY)")) {
            Following.run(
                    "TABLE hidden.t", "CREATE USER onlooker PASSWORD 'secret'", "GRANT SELECT ON hidden.t TO onlooker");
            Site admin = Site.of(Following.freshet().gateway(1));
            String server = Following.run(
                            "SELECT decoding_server FROM freshet.sources WHERE name = '" + database.name + "'")
                    .getFirst();
            TestCluster.await(
                    "the console has the source",
                    () -> admin.get("/console/state").contains(server));
            assertThat(new Site(admin.port(), "onlooker", "secret").get("/console/state"))
                    .contains("\"hidden\"")
                    .doesNotContain(server);
        }
    }
}
