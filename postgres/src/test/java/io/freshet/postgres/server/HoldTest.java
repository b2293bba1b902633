package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.plan.SourceDef;
import io.freshet.testkit.PostgresServer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HoldTest {
    @Test
    void ownersCanAddPartitionsAndDumpAndNobodyElseCanReachTheGate() throws Exception {
        SourceDef.Server server = new SourceDef.Server("", 0, "", "hold_source", "", Map.of());
        Hold hold = new Hold(new SourceDef(1, "s", List.of(server), "p", 0, 0), 1);
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute("""
                    CREATE ROLE hold_source; CREATE ROLE hold_database; CREATE ROLE "hold Table"; CREATE ROLE hold_other;
                    ALTER DATABASE %s OWNER TO hold_database; GRANT CREATE ON SCHEMA public TO PUBLIC;
                    CREATE TABLE sales (day int PRIMARY KEY) PARTITION BY LIST (day); ALTER TABLE sales OWNER TO "hold Table";
                    CREATE PUBLICATION p FOR TABLE sales""".formatted(session.<String>one("SELECT current_database()", row -> row.getString(1))));
            hold.install(session, Publication.describe(session, "p").layout());
            String function = session.one("SELECT tgfoid::regproc FROM pg_trigger", row -> row.getString(1));

            session.execute("""
                    SET ROLE "hold Table"; CREATE TABLE first PARTITION OF sales FOR VALUES IN (1);
                    CREATE TABLE second (day int PRIMARY KEY); ALTER TABLE sales ATTACH PARTITION second FOR VALUES IN (2);
                    RESET ROLE; ALTER TABLE sales OWNER TO hold_other;
                    SET ROLE hold_other; CREATE TABLE third PARTITION OF sales FOR VALUES IN (3); CREATE TABLE own ()""");
            assertThat(session.all("SELECT FROM pg_trigger", _ -> true)).hasSize(4);

            for (String owner : List.of("hold_database", "hold Table")) {
                session.execute("SET ROLE " + Session.identifier(owner));
                session.execute(
                        "DO $$ BEGIN LOCK %1$s.gate IN ACCESS SHARE MODE; END $$; TABLE %1$s.gate; TABLE %1$s.armed"
                                .formatted(hold.schema()));
                assertDenied(
                        session,
                        "SELECT " + hold.take(),
                        "SELECT " + hold.arm(true),
                        "DO $$ BEGIN LOCK " + hold.schema() + ".gate IN EXCLUSIVE MODE; END $$");
            }
            session.execute("SET ROLE hold_other");
            assertDenied(
                    session,
                    "PREPARE locking AS SELECT FROM " + hold.schema() + ".gate FOR SHARE",
                    "CREATE TRIGGER locking AFTER INSERT ON own EXECUTE FUNCTION " + function + "()");
        }
    }

    private static void assertDenied(Session session, String... statements) {
        for (String statement : statements) {
            assertThatThrownBy(() -> session.execute(statement), statement).hasMessageContaining("permission denied");
        }
    }
}
