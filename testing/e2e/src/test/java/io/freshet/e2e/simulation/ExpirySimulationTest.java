package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.client.ControllerClient;
import io.freshet.controller.protocol.Watch;
import io.freshet.e2e.ExpiryRecord;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.sim.FaultInjector;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Rows of built-in tables expire, and rollups take their totals, while clients write and nodes fail. */
class ExpirySimulationTest {
    private static final String COLUMNS = "(id bigint PRIMARY KEY, truck int, at timestamptz, km int)";
    private static final String EXPIRE = "ALTER TABLE a.pings SET (expire_by = at, expire_after = '1 hour')";
    private static final long HOUR = 3600;

    private Scenario scenario;
    private Simulation sim;
    private SqlGateways gateways;
    private SqlClient client;
    private ExpiryRecord lastJudged = new ExpiryRecord(List.of());
    private long firstSecond;
    private long lastId;
    private boolean isWriting;

    private void start(long seed) {
        scenario = new Scenario(seed);
        scenario.loaded = false;
        sim = scenario.sim;
        gateways = new SqlGateways(scenario);
        client = SqlClient.patient(sim, gateways, "gateway-1");
        firstSecond = Long.parseLong(succeed("SELECT floor(extract(epoch FROM now()))"))
                - sim.elapsed().toSeconds();
        succeed("CREATE TABLE a.pings " + COLUMNS);
    }

    static LongStream seeds() {
        long first = Long.getLong("expiry.first", 1);
        return LongStream.range(first, first + Long.getLong("expiry.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyFrontierHasEachRowOnceAndNoneGoesEarly(long seed) {
        start(seed);
        succeed("CREATE TABLE a.whole " + COLUMNS);
        succeed(ExpiryRecord.rollup("a.past", "a.pings"));
        succeed("CREATE MATERIALIZED VIEW compared AS " + ExpiryRecord.view("a.pings", "a.past", "a.whole"));
        succeed(EXPIRE);
        isWriting = true;
        IntStream.range(0, 3).forEach(_ -> write(new SqlClient(sim, gateways)));
        FaultInjector faults = new FaultInjector(
                sim, sim.config().nodes().stream().map(NodeSpec::name).toList(), List.of());
        // The cluster's time follows no clock that leaps for a few seconds.
        faults.start(Duration.ofMillis(sim.random().nextInt(300, 1500)));
        SqlClient reader = new SqlClient(sim, gateways);
        for (Duration end = sim.elapsed().plusSeconds(12);
                sim.elapsed().compareTo(end) < 0;
                sim.runFor(Duration.ofMillis(150))) {
            if (reader.run("TABLE compared").succeeded()) {
                judge(reader.rows);
            }
            if (sim.random().nextInt(8) == 0) {
                suspend(new SqlClient(sim, gateways));
            }
        }
        faults.stop();
        isWriting = false;
        gateways.run(EXPIRE);
        ExpiryRecord last = settled();
        assertThat(last.check()).isNotEmpty();
        assertThat(last.live()).isNotEmpty();
    }

    /** Once a longer life has been acknowledged, no order from before may take a row that comes later. */
    private void suspend(SqlClient owner) {
        String change =
                sim.random().nextBoolean() ? "RESET (expire_by)" : "SET (expire_by = at, expire_after = '1 year')";
        long id = ++lastId;
        String row = " VALUES (" + id + ", 1, " + time(-2 * HOUR) + ", 1);";
        if (owner.run("ALTER TABLE a.pings " + change).succeeded()
                && owner.run("INSERT INTO a.pings" + row + "INSERT INTO a.whole" + row)
                        .succeeded()) {
            sim.runFor(Duration.ofMillis(sim.random().nextInt(1500)));
            SqlClient.Answer kept = owner.run("SELECT count(*) FROM a.pings WHERE id = " + id);
            assertThat(kept.succeeded() ? kept.value() : "1")
                    .as("row %d, after %s", id, change)
                    .isEqualTo("1");
        }
        // One whose outcome is unknown could land after the next change.
        sim.runFor(owner.run(EXPIRE).grace());
        owner.hangUp();
    }

    private void write(SqlClient writer) {
        Random random = new Random(sim.random().nextLong());
        String statement = switch (random.nextInt(40)) {
            case 0 ->
                "INSERT INTO %%s SELECT g, g %%%% 5, %s + (g %%%% 50) * interval '-1 s', g %%%% 9 FROM generate_series(%d, %d) g"
                        .formatted(time(3 - HOUR), lastId + 1, lastId += 2500);
            // The copy can't tell which rows have gone, so these take only rows that are far from that.
            case 1, 2 ->
                "UPDATE %%s SET at = %s, km = km + 1 WHERE at > %s AND id %%%% 3 = 0"
                        .formatted(time(random.nextInt(3) - HOUR), time(0));
            case 3 -> "DELETE FROM %%s WHERE at > %s AND id %%%% 7 = 0".formatted(time(0));
            default ->
                "INSERT INTO %%s VALUES (%d, %s, %s, %d)"
                        .formatted(
                                ++lastId,
                                random.nextInt(10) == 0 ? "NULL" : random.nextInt(5),
                                random.nextInt(20) == 0
                                        ? "NULL"
                                        : time(random.nextInt(4) == 0 ? HOUR : random.nextInt(-3, 5) - HOUR),
                                random.nextInt(10));
        };
        writer.query(
                statement.formatted("a.pings") + ";" + statement.formatted("a.whole"),
                _ -> sim.after(Duration.ofMillis(random.nextInt(300)), () -> {
                    if (isWriting) {
                        write(writer);
                    }
                }));
    }

    private ExpiryRecord judge(List<List<String>> rows) {
        ExpiryRecord record = new ExpiryRecord(rows);
        // The cluster's time may be ahead by as much as it takes for no leap.
        long latest = now() - HOUR + 2 + Watch.TimeCheck.TOLERANCE_MICROS / 1_000_000;
        assertThat(record.check())
                .allMatch(event -> event.at() != null && event.at() <= latest, "is from before " + latest);
        record.checkOrderSince(lastJudged);
        lastJudged = record;
        return record;
    }

    /** The first frontier that has no row which should have gone by now. */
    private ExpiryRecord settled() {
        long due = now() - HOUR;
        for (int tries = 0; ; tries++) {
            sim.runFor(Duration.ofSeconds(1));
            SqlClient reader = SqlClient.patient(sim, gateways, "gateway-1");
            boolean isRead = reader.run("REFRESH MATERIALIZED VIEW compared").succeeded()
                    && reader.run("TABLE compared").succeeded();
            ExpiryRecord record = isRead ? judge(reader.rows) : null;
            reader.hangUp();
            if (record != null && record.live().stream().allMatch(event -> event.at() == null || event.at() >= due)) {
                return record;
            }
            assertThat(tries).as("seconds in which old rows stayed").isLessThan(40);
        }
    }

    /** A backlog takes many commits, and none may pass a row that has come late. A scan would hold them up, so it reads by key. */
    @Test
    void aBacklogGoesInOrder() {
        start(1);
        String left = "SELECT string_agg(id::text, ' ' ORDER BY id) FROM a.pings WHERE id IN (0, 1, 15000, 20000)";
        succeed("INSERT INTO a.pings SELECT g, 1, to_timestamp(g), 1 FROM generate_series(1, 20000) g");
        succeed(EXPIRE);
        Set<String> seen = new LinkedHashSet<>();
        for (int look = 0; !seen.contains(""); look++) {
            assertThat(look).isLessThan(5000);
            String ids = succeed(left);
            if (seen.add(ids) && ids.equals("15000 20000")) {
                succeed("INSERT INTO a.pings VALUES (0, 1, to_timestamp(0), 1)");
            }
            sim.runFor(Duration.ofMillis(1));
        }
        seen.remove("0 15000 20000");
        assertThat(seen).containsExactly("1 15000 20000", "15000 20000", "20000", "");
    }

    @Test
    void oneWildClockLetsNothingExpire() {
        start(1);
        succeed(EXPIRE);
        succeed("INSERT INTO a.pings VALUES (1, 1, now(), 1)");
        for (String node : List.of("a-1", "a-2", "a-3", scenario.controllerLeader())) {
            sim.node(node).jumpClock(Duration.ofDays(30));
        }
        sim.runFor(Duration.ofSeconds(60));
        assertThat(succeed("SELECT count(*) FROM a.pings")).isEqualTo("1");
    }

    /** Any number of clocks are wrong, by any amount and for up to minutes, while machines fail one at a time or all at once. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noRowGoesEarlyWhateverTheClocksDo(long seed) {
        start(seed);
        succeed(EXPIRE);
        succeed("INSERT INTO a.pings SELECT g, 1, %s + g * interval '1 s', 1 FROM generate_series(1, 2000) g"
                .formatted(time(-HOUR)));
        long began = now();
        sim.runFor(Duration.ofSeconds(2));
        Random random = new Random(seed * 7919);
        for (int round = 0; round < 3; round++) {
            Duration leap = Duration.ofSeconds(
                    List.of(20L, HOUR, 365 * 24 * HOUR, -HOUR).get(round == 0 ? 1 : random.nextInt(4)));
            boolean areAllWrong = round == 0 || random.nextBoolean();
            List<SimNode> wrong = nodes().stream()
                    .filter(_ -> areAllWrong || random.nextBoolean())
                    .toList();
            wrong.forEach(node -> node.jumpClock(leap));
            sim.runFor(Duration.ofSeconds(random.nextInt(35)));
            List<SimNode> failed = random.nextBoolean() ? nodes() : List.of(sim.node(scenario.controllerLeader()));
            failed.forEach(random.nextBoolean() ? SimNode::losePower : SimNode::kill);
            sim.runFor(Duration.ofSeconds(random.nextInt(5)));
            failed.forEach(SimNode::restart);
            sim.runFor(Duration.ofSeconds(40));
            wrong.forEach(node -> node.jumpClock(leap.negated()));
            sim.runFor(Duration.ofSeconds(10));
            assertThat(secondsExpired()).as("round %d", round).isBetween(1L, now() - began + 1);
        }
    }

    @Test
    void clocksThatWereAheadAtTheFirstRuleLeaveNoRoomForALaterLeap() {
        start(1);
        Duration year = Duration.ofDays(365);
        nodes().forEach(node -> node.jumpClock(year));
        sim.runFor(Duration.ofSeconds(40));
        sim.node(scenario.controllerLeader()).restart();
        sim.runFor(Duration.ofSeconds(40));
        sim.node(scenario.controllerLeader()).restart();
        sim.runFor(Duration.ofSeconds(5));
        succeed(EXPIRE);
        succeed("INSERT INTO a.pings VALUES (0, 1, %s, 1)".formatted(time(0)));
        sim.runFor(Duration.ofSeconds(2));
        assertThat(succeed("SELECT count(*) FROM a.pings")).isEqualTo("0");

        nodes().forEach(node -> node.jumpClock(year.negated()));
        sim.runFor(Duration.ofSeconds(15));
        succeed("INSERT INTO a.pings VALUES (1, 1, %s, 1)".formatted(time(0)));
        nodes().forEach(node -> node.jumpClock(year));
        sim.runFor(Duration.ofSeconds(45));
        assertThat(succeed("SELECT count(*) FROM a.pings")).isEqualTo("1");
    }

    @Test
    void aRestartMakesNothingLateAndARebootWaitsForAnOperator() {
        start(1);
        succeed(EXPIRE);
        succeed("INSERT INTO a.pings SELECT g, 1, %s + g * interval '1 s', 1 FROM generate_series(1, 2000) g"
                .formatted(time(-HOUR)));
        long began = now();
        stopAllForAMinute(SimNode::kill);
        assertThat(now() - began - secondsExpired()).isBetween(-1L, 3L);

        stopAllForAMinute(SimNode::losePower);
        assertThat(now() - began - secondsExpired()).isBetween(58L, 70L);
        assertThat(sim.node(scenario.controllerLeader())
                        .instance(Node.class)
                        .status()
                        .detail())
                .contains("freshet accept-time");

        Env operator = sim.tool("operator");
        operator.execute(() -> {
            var _ = new ControllerClient(operator, _ -> {}).acceptTime();
        });
        sim.runFor(Duration.ofSeconds(2));
        sim.node(scenario.controllerLeader()).restart();
        sim.runFor(Duration.ofSeconds(5));
        assertThat(now() - began - secondsExpired()).isBetween(-1L, 3L);
    }

    private void stopAllForAMinute(Consumer<SimNode> stop) {
        sim.runFor(Duration.ofSeconds(3));
        nodes().forEach(stop);
        sim.runFor(Duration.ofMinutes(1));
        nodes().forEach(SimNode::restart);
        sim.runFor(Duration.ofSeconds(15));
    }

    private List<SimNode> nodes() {
        return sim.config().nodes().stream().map(node -> sim.node(node.name())).toList();
    }

    /** Of 2,000 rows that fall due one a second. */
    private long secondsExpired() {
        client = SqlClient.patient(sim, gateways, "gateway-1");
        return 2000 - Long.parseLong(succeed("SELECT count(*) FROM a.pings"));
    }

    @Test
    void hourlyTotalsOutliveTheirRowsAndExpireInTurn() {
        start(1);
        succeed("""
                CREATE TABLE a.hours WITH (expire_by = hour, expire_after = '1 year') ON EXPIRY AS
                SELECT date_trunc('hour', at) AS hour, count(*) n, count(truck) known, sum(km * 0.5) km, min(km::text) FILTER (WHERE km > 1) least
                FROM a.pings GROUP BY 1;
                CREATE TABLE a.years ON EXPIRY AS SELECT extract(year FROM hour) * 0 AS year, sum(n) n FROM a.hours GROUP BY 1;
                CREATE MATERIALIZED VIEW hourly AS SELECT hour, sum(n) n FROM
                (SELECT hour, n FROM a.hours UNION ALL SELECT date_trunc('hour', at), 1 FROM a.pings) both_ GROUP BY 1""");
        succeed("ALTER TABLE a.pings SET (expire_by = at, expire_after = '2 days')");
        succeed("""
                INSERT INTO a.pings SELECT d * 10 + k, nullif(k, 2), date_trunc('hour', now()) - d * interval '1 day' + k * interval '1 s', k
                FROM unnest(ARRAY[1, 3, 300, 400, 500]) d, generate_series(1, 3) k""");
        sim.runFor(Duration.ofSeconds(3));
        assertThat(succeed("SELECT count(*) FROM a.pings")).isEqualTo("3");
        assertThat(succeed("SELECT string_agg(concat_ws(' ', n, known, km, least), ',') FROM a.hours"))
                .isEqualTo("3 2 3.0 2,3 2 3.0 2");
        assertThat(succeed("SELECT n FROM a.years")).isEqualTo("6");
        assertThat(succeed("SELECT string_agg(n::text, ',') FROM hourly")).isEqualTo("3,3,3");
    }

    @Test
    void totalsOfOtherTypesAreThoseOfTheQuery() {
        start(1);
        String query = """
                SELECT nullif(truck, 1) AS truck, min(chr(km + 60) COLLATE "en-x-icu") a, max(km::varchar(3)) b, max(km::char(3)) c, min(ARRAY[km]) d, sum(km * interval '1 h') e
                FROM a.pings GROUP BY 1""";
        succeed("CREATE TABLE a.past ON EXPIRY AS " + query);
        succeed(
                "INSERT INTO a.pings SELECT g, g % 2, '2001-01-01', 5 + g * 7 % 55 FROM generate_series(1, 40) g WHERE (5 + g * 7 % 55) NOT BETWEEN 31 AND 36");
        succeed(query + " ORDER BY 1");
        List<List<String>> expected = List.copyOf(client.rows);
        succeed(EXPIRE);
        sim.runFor(Duration.ofSeconds(2));
        succeed("UPDATE a.past SET e = e WHERE truck IS NULL");
        succeed("TABLE a.past ORDER BY 1");
        assertThat(client.rows).isEqualTo(expected).hasSize(2);
        assertThat(client.run("INSERT INTO a.past (truck) VALUES (NULL)").state())
                .isEqualTo("23505");
        assertThat(succeed("SELECT reloptions FROM pg_class WHERE relname = 'pings'"))
                .isEqualTo("{expire_after=01:00:00,expire_by=at}");
    }

    @Test
    void aRowThatItsRollupFailsOnStaysAndHoldsUpNoOther() {
        start(1);
        succeed("CREATE TABLE a.past ON EXPIRY AS SELECT truck, sum(100 / km) FROM a.pings GROUP BY 1;" + EXPIRE);
        succeed(
                "INSERT INTO a.pings SELECT g, 1, now() - interval '1 day' + g * interval '1 s', g % 2 FROM generate_series(1, 4000) g");
        sim.runFor(Duration.ofSeconds(3));
        assertThat(succeed("SELECT count(*) || ' ' || max(km) || ' ' || (SELECT sum FROM a.past) FROM a.pings"))
                .isEqualTo("2000 0 200000");
    }

    @Test
    void rowsThatTogetherPassALimitGoInSmallerSteps() {
        start(1);
        succeed(
                "CREATE TABLE a.past ON EXPIRY AS SELECT length(repeat('x', km)) AS size, count(*) FROM a.pings GROUP BY 1");
        succeed("INSERT INTO a.pings SELECT g, 1, to_timestamp(g), 3000000 FROM generate_series(1, 600) g");
        succeed(EXPIRE);
        sim.runFor(Duration.ofSeconds(10));
        assertThat(succeed("SELECT count(*) || ' ' || (SELECT count FROM a.past) FROM a.pings"))
                .isEqualTo("0 600");
    }

    @Test
    void rowsThatCostTooMuchForTheLoopGoAndThoseThatFailStay() {
        start(1);
        String searches = IntStream.range(0, 100)
                .mapToObj(number -> "strpos(body, '<" + number + ">')")
                .collect(Collectors.joining(" + "));
        succeed("ALTER TABLE a.pings ADD COLUMN body text");
        succeed("CREATE TABLE a.past ON EXPIRY AS SELECT id % 2 AS side, sum((" + searches
                + ") / truck) AS items FROM a.pings GROUP BY 1");
        succeed("""
                INSERT INTO a.pings SELECT g, (g <> 2)::int, to_timestamp(g), 0, repeat('x', 1000000) || '<7>'
                FROM generate_series(1, 4) g""");
        succeed("INSERT INTO a.pings VALUES (5, 1, to_timestamp(5), 0, '<8>')");
        succeed(EXPIRE);
        sim.runFor(Duration.ofSeconds(10));
        assertThat(succeed("SELECT string_agg(id::text, ' ') FROM a.pings")).isEqualTo("2");
        assertThat(succeed("SELECT string_agg(items::text, ' ' ORDER BY side) FROM a.past"))
                .isEqualTo("1000001 2000003");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            ALTER TABLE a.pings SET (expire_after = '30')                                          | 22023
            ALTER TABLE a.pings SET (expire_after = '1 day -25 hours')                             | 22023
            ALTER TABLE a.pings SET (expire_after = 'soon')                                        | 22007
            ALTER TABLE a.pings SET (expire_by = km)                                               | 42804
            ALTER TABLE a.pings SET (expire_by = nothing)                                          | 42703
            ALTER TABLE a.pings SET (fillfactor = 50)                                              | 0A000
            ALTER TABLE a.pings DROP COLUMN at                                                     | 2BP01
            ALTER TABLE a.pings DROP COLUMN km                                                     | 2BP01
            DROP TABLE a.pings                                                                     | 2BP01
            ALTER TABLE a.past ADD COLUMN more int                                                 | 0A000
            CREATE TABLE a.x (at date PRIMARY KEY) WITH (expire_by = at)                           | 42P16
            CREATE TABLE a.x ON EXPIRY AS SELECT truck, avg(km) FROM a.pings GROUP BY 1            | 0A000
            CREATE TABLE a.x ON EXPIRY AS SELECT truck, count(DISTINCT km) FROM a.pings GROUP BY 1 | 0A000
            CREATE TABLE a.x ON EXPIRY AS SELECT truck, sum(km) + 1 FROM a.pings GROUP BY 1        | 0A000
            CREATE TABLE a.x ON EXPIRY AS SELECT count(*) FROM a.pings GROUP BY truck              | 0A000
            CREATE TABLE a.x ON EXPIRY AS SELECT count(*) FROM a.pings                             | 0A000
            CREATE TABLE a.x ON EXPIRY AS SELECT at < now(), count(*) FROM a.pings GROUP BY 1      | 0A000
            CREATE TABLE b.x ON EXPIRY AS SELECT truck, count(*) FROM a.pings GROUP BY 1           | 0A000
            SET ROLE other;                    ALTER TABLE a.pings RESET (expire_by)               | 42501
            """)
    void whatCouldLoseRowsOrTotalsIsRefused(String statement, String state) {
        start(1);
        succeed(ExpiryRecord.rollup("a.past", "a.pings") + "; CREATE ROLE other;" + EXPIRE);
        assertThat(client.run(statement).state()).isEqualTo(state);
        succeed("RESET ROLE; DROP TABLE a.pings CASCADE");
        assertThat(client.run("TABLE a.past").state()).isEqualTo("42P01");
    }

    private long now() {
        return firstSecond + sim.elapsed().toSeconds();
    }

    private String time(long fromNow) {
        return "to_timestamp(" + (now() + fromNow) + ")";
    }

    private String succeed(String sql) {
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return Objects.requireNonNullElse(answer.value(), "");
    }
}
