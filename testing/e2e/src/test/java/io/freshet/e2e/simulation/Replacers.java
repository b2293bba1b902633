package io.freshet.e2e.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Replacements;
import io.freshet.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Sessions that each keep replacing one part of the same report: a view, its dependents, a plain view or a function. */
final class Replacers {
    private static final List<String> PARTS = List.of(
            "MATERIALIZED VIEW items AS SELECT %d * id AS i FROM a.unit",
            "MATERIALIZED VIEW total AS SELECT i, %d AS t FROM items",
            "VIEW north AS SELECT %d * id AS n FROM a.unit",
            "FUNCTION times(n int) RETURNS int RETURN %d * n",
            "MATERIALIZED VIEW report AS SELECT concat_ws(' ', i, t, n, f, %d) AS parts FROM total, side");

    private final Simulation sim;
    private final SqlGateways gateways;
    private final List<Replacer> all = new ArrayList<>();
    private boolean isStopped;
    private int busy;

    private final class Replacer {
        final int part;
        final SqlClient client = new SqlClient(sim, gateways);

        /** The numbers that its part may have: the last that was confirmed, and later ones whose outcome is unknown. */
        final Set<Integer> possible = new TreeSet<>(List.of(0));

        int number;

        Replacer(int part) {
            this.part = part;
        }

        void replace() {
            if (isStopped) {
                busy--;
                return;
            }
            boolean isAlone = sim.random().nextBoolean();
            String sql = definition(part, ++number);
            client.query(isAlone ? sql : sql + "; CREATE SCHEMA m" + part + "_" + number, answer -> {
                if (isAlone) {
                    assertThat(answer.state())
                            .as("%s: %s", sql, answer.message())
                            .isNotIn("40001", "55000");
                }
                if (answer.succeeded()) {
                    possible.clear();
                }
                if (answer.succeeded() || answer.isUnknown()) {
                    possible.add(number);
                }
                sim.after(answer.grace(), this::read);
            });
        }

        void read() {
            client.query("TABLE report", answer -> {
                if (answer.succeeded()) {
                    check(answer);
                }
                sim.after(ofMillis(sim.random().nextInt(400)), this::replace);
            });
        }

        void check(SqlClient.Answer report) {
            assertThat(Integer.valueOf(report.value().split(" ", -1)[part]))
                    .as("part %d of %s", part, report.value())
                    .isIn(possible);
        }
    }

    Replacers(Simulation sim, SqlGateways gateways) {
        this.sim = sim;
        this.gateways = gateways;
        SqlClient owner = SqlClient.patient(sim, gateways, "gateway-1");
        succeed(owner, "CREATE TABLE a.unit (id int PRIMARY KEY); INSERT INTO a.unit VALUES (1)");
        for (int part = 0; part < PARTS.size(); part++) {
            if (part == PARTS.size() - 1) {
                succeed(owner, "CREATE MATERIALIZED VIEW side AS SELECT n, times(id) AS f FROM north, a.unit");
            }
            succeed(owner, definition(part, 0));
            all.add(new Replacer(part));
        }
        succeed(owner, "TABLE report");
        busy = all.size();
        all.forEach(Replacer::replace);
        watch();
    }

    /** Each of these transactions has one request, and all reach the report. */
    private void watch() {
        if (sim.node("gateway-1").isRunning()) {
            Replacements replacements =
                    gateways.named("gateway-1").cluster().catalog().replacements();
            assertThat(replacements.requested()).hasSizeLessThan(2);
        }
        sim.after(ofMillis(10), this::watch);
    }

    /** Checks what is left, and that all get their turn when they ask at once. */
    void check() {
        isStopped = true;
        sim.runUntil(() -> busy == 0);
        SqlClient reader = SqlClient.patient(sim, gateways, "gateway-1").waiting(ofSeconds(60));
        SqlClient.Answer report = succeed(reader, "TABLE report");
        all.forEach(replacer -> replacer.check(report));

        List<SqlClient.Answer> answers = new ArrayList<>();
        for (int part = 0; part < PARTS.size(); part++) {
            SqlClient.patient(sim, gateways, "gateway-" + (1 + part % 2))
                    .waiting(ofSeconds(90))
                    .query(definition(part, -1), answers::add);
        }
        sim.runUntil(() -> answers.size() == PARTS.size(), ofSeconds(100));
        assertThat(answers).allMatch(SqlClient.Answer::succeeded);
        assertThat(succeed(reader, "TABLE report").value()).isEqualTo("-1 -1 -1 -1 -1");
    }

    private static String definition(int part, int number) {
        return "CREATE OR REPLACE " + PARTS.get(part).formatted(number);
    }

    private static SqlClient.Answer succeed(SqlClient client, String sql) {
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return answer;
    }
}
