package io.freshet.e2e.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that are read at their primary, beside moments and frontiers. Each shipment is inserted after its order. */
class ReadsAtThePrimarySimulationTest {
    private static final String ORPHANS = "SELECT id FROM b.shipments WHERE id NOT IN (SELECT id FROM a.bought)";
    private static final String EARLY_MOMENT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM shipped";
    private static final String JOINING_WRITE = "INSERT INTO a.notes SELECT id FROM a.bought JOIN shipped USING (id)";

    private final Scenario scenario = new Scenario(1);
    private final Simulation sim = scenario.sim;
    private final SqlGateways gateways = new SqlGateways(scenario);
    private final SqlClient client = SqlClient.patient(sim, gateways, "gateway-1");
    private final SqlClient service = SqlClient.patient(sim, gateways, "gateway-2");

    @BeforeEach
    void define() {
        scenario.loaded = false;
        for (String table : List.of("a.bought", "a.notes", "b.shipments", "b.alerts")) {
            succeed("CREATE TABLE " + table + " (id int PRIMARY KEY)");
        }
        succeed("CREATE MATERIALIZED VIEW shipped AS SELECT id FROM b.shipments");
    }

    @Test
    void aBlockDoesNotJoinItsMomentToLaterRows() {
        succeed(EARLY_MOMENT);
        ship(1);
        assertThat(client.run("INSERT INTO b.alerts " + ORPHANS).state()).isEqualTo("40001");
    }

    @Test
    void aNewPrimaryDoesNotTakeATableForUnchanged() {
        succeed("CREATE MATERIALIZED VIEW noted AS SELECT id FROM a.notes");
        succeed("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM noted");
        ship(1);
        sim.config().sourceVoters("b").forEach(voter -> sim.node(voter).restart());
        sim.runFor(ofSeconds(3));
        assertThat(client.run("INSERT INTO b.alerts " + ORPHANS).state()).isEqualTo("40001");
    }

    @Test
    void aTableThatWasMadeAgainAfterTheMomentIsAConflict() {
        ship(1);
        succeed(EARLY_MOMENT);
        service.run("DELETE FROM b.shipments");
        service.run("DROP TABLE a.bought; CREATE TABLE a.bought (id int PRIMARY KEY)");
        assertThat(client.run("INSERT INTO a.notes " + ORPHANS).state()).isEqualTo("40001");
    }

    @Test
    void aTableThatNobodyChangesNeedsNoReplica() {
        ship(1);
        succeed(EARLY_MOMENT);
        sim.config().replicas("a").forEach(replica -> sim.node(replica).pause());
        service.run("INSERT INTO a.notes VALUES (9)");
        succeed("INSERT INTO a.notes SELECT id FROM a.bought JOIN shipped USING (id); COMMIT");
    }

    @Test
    void otherRowsAndItsOwnWritesAreNoConflict() {
        succeed(EARLY_MOMENT);
        ship(1);
        assertThat(succeed("INSERT INTO b.shipments VALUES (7); " + ORPHANS + " AND id > 5"))
                .isEqualTo("7");
        succeed("COMMIT");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b.shipments", "shipped"})
    void aStatementDoesNotJoinItsRowsToALaterMoment(String shipments) {
        sim.network().setDelay(ofMillis(1), ofMillis(3));
        String orphans = "SELECT count(*) FROM " + shipments + " WHERE id NOT IN (SELECT id FROM a.bought)";
        for (int id = 0; id < 20; id++) {
            succeed("BEGIN; INSERT INTO a.notes VALUES (1)");
            // The moment is slow to come, and the view's store to answer.
            sim.network().cut((from, to) -> from.equals("gateway-1") && !to.startsWith("a-"));
            List<SqlClient.Answer> answers = send(orphans);
            sim.runFor(ofMillis(id));
            ship(id);
            sim.runFor(ofMillis(150));
            sim.network().heal();
            sim.runUntil(() -> !answers.isEmpty());
            SqlClient.Answer answer = answers.getFirst();
            assertThat(answer.succeeded() ? answer.value() : answer.state()).isIn("0", "40001");
            succeed("ROLLBACK");
        }
    }

    @Test
    void aLoneSelectWaitsOutAnElectionButNotAnOutage() {
        List<String> voters = shipAndPause();
        assertThat(client.run(ORPHANS).state()).isEqualTo("57P03");

        List<SqlClient.Answer> answers = send(ORPHANS);
        sim.runFor(ofSeconds(1));
        voters.forEach(voter -> sim.node(voter).resume());
        sim.runUntil(() -> !answers.isEmpty());
        assertThat(answers.getFirst().state()).isNull();
    }

    @Test
    void aLoneStatementStillNeverConflicts() {
        keepShipping(0);
        for (int round = 0; round < 5; round++) {
            assertThat(succeed("INSERT INTO b.alerts " + ORPHANS + " RETURNING id"))
                    .isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"shipped", "b.shipments"})
    void aLoneWriteWaitsOnlyAWhileForASourceThatIsAway(String shipments) {
        String write = "INSERT INTO a.notes SELECT id FROM a.bought JOIN " + shipments + " USING (id)";
        List<String> voters = shipAndPause();
        SqlClient.Answer refusal = client.run(write);
        assertThat(refusal.state()).isEqualTo("57P03");
        assertThat(refusal.message()).contains("source \"b\"");

        List<SqlClient.Answer> answers = send(write);
        sim.runFor(ofSeconds(2));
        voters.forEach(voter -> sim.node(voter).resume());
        sim.runUntil(() -> !answers.isEmpty());
        assertThat(answers.getFirst().state()).isNull();
        assertThat(succeed("SELECT count(*) FROM a.notes")).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"%s", "BEGIN; %s; COMMIT", "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE a.notes; %s; COMMIT"})
    void soDoesAQueryStringThatWrites(String frame) {
        String writes = frame.formatted("INSERT INTO a.notes VALUES (7); " + JOINING_WRITE);
        List<String> voters = shipAndPause();
        SqlClient.Answer refusal = client.run(writes);
        assertThat(refusal.state()).isEqualTo("57P03");
        assertThat(refusal.message()).contains("source \"b\"");
        succeed("ROLLBACK");

        List<SqlClient.Answer> answers = send(writes);
        sim.runFor(ofSeconds(2));
        assertThat(service.run("INSERT INTO a.notes VALUES (8)").state()).isNull();
        assertThat(answers).isEmpty();
        voters.forEach(voter -> sim.node(voter).resume());
        sim.runUntil(() -> !answers.isEmpty());
        assertThat(answers.getFirst().state()).isNull();
        assertThat(succeed("SELECT sum(id) FROM a.notes")).isEqualTo("16");
    }

    @ParameterizedTest
    @CsvSource({"0, /* a /* b */ */ COMMIT", "0, ;end", "1500, COMMIT"})
    void soDoesAPipelineWhoseCommitIsHardToSee(int lateMillis, String commit) {
        List<String> voters = shipAndPause();
        List<SqlClient.Answer> answers = new ArrayList<>();
        client.pipe("BEGIN", JOINING_WRITE);
        if (lateMillis > 0) {
            sim.runFor(ofMillis(lateMillis));
        }
        client.pipe(commit);
        client.sync(answers::add);
        sim.runFor(ofSeconds(2));
        voters.forEach(voter -> sim.node(voter).resume());
        sim.runUntil(() -> !answers.isEmpty());
        assertThat(answers.getFirst().state()).isNull();
        assertThat(service.run("SELECT count(*) FROM a.notes").value()).isEqualTo("1");
    }

    @Test
    void aPipelineThatLeavesItsBlockOpenDoesNotWait() {
        shipAndPause();
        client.pipe("BEGIN", JOINING_WRITE, "/* COMMIT */ SELECT 1", "/* COMMIT");
        assertThat(sim.<SqlClient.Answer>await(client::sync).state()).isEqualTo("40001");
    }

    @Test
    void aTimeoutEndsTheWaitForASourceAndABlockThatStaysOpenHasNone() {
        shipAndPause();
        assertThat(client.run("SET LOCAL statement_timeout = '2s'; INSERT INTO a.notes VALUES (7); " + JOINING_WRITE)
                        .state())
                .isEqualTo("57014");
        assertThat(client.run("BEGIN; " + JOINING_WRITE).state()).isEqualTo("40001");
        assertThat(succeed("ROLLBACK; SELECT count(*) FROM a.notes")).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b.shipments", "freshet.changes('b', 0, 1000000) WHERE table_name = 'shipments'"})
    void aReadWaitsForAFrontierThatIsYetToCome(String rows) {
        ship(1);
        long last =
                Frontier.parse(service.run("SHOW freshet.last_commit").value()).position("b");
        List<SqlClient.Answer> answers =
                send("SET freshet.min_frontier = 'b:" + (last + 1) + "'; SELECT count(*) FROM " + rows);
        sim.runFor(ofSeconds(1));
        ship(2);
        sim.runUntil(() -> !answers.isEmpty());
        assertThat(answers.getFirst().value()).isEqualTo("2");
    }

    private void ship(int id) {
        assertThat(service.run("INSERT INTO a.bought VALUES (" + id + ")").state())
                .isNull();
        assertThat(service.run("INSERT INTO b.shipments VALUES (" + id + ")").state())
                .isNull();
    }

    /** Gives the voters of the source of shipments. */
    private List<String> shipAndPause() {
        ship(1);
        succeed("TABLE shipped");
        List<String> voters = sim.config().sourceVoters("b");
        voters.forEach(voter -> sim.node(voter).pause());
        return voters;
    }

    private void keepShipping(int id) {
        service.query(
                "INSERT INTO a.bought VALUES (" + id + ")",
                _ -> service.query("INSERT INTO b.shipments VALUES (" + id + ")", _ -> keepShipping(id + 1)));
    }

    private List<SqlClient.Answer> send(String sql) {
        List<SqlClient.Answer> answers = new ArrayList<>();
        client.query(sql, answers::add);
        return answers;
    }

    private String succeed(String sql) {
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return answer.value();
    }
}
