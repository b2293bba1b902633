package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs of dbt with a thread for each model, whose statements interleave at random. None may fail, and each model must end with its present
 * query. {@code -Dmodels.first=N -Dmodels.seeds=M} runs other seeds, or more.
 */
class ModelBuildsSimulationTest {
    private static final int MODELS = 7;
    private static final int RUNS = 8;

    private final List<Model> models = new ArrayList<>();
    private final List<String> done = new ArrayList<>();

    private static LongStream seeds() {
        long first = Long.getLong("models.first", 1);
        return LongStream.range(first, first + Long.getLong("models.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyRunSucceedsAndLeavesThePresentQueries(long seed) {
        Random random = new Random(seed);
        Scenario scenario = new Scenario(seed);
        scenario.loaded = false;
        SqlGateways gateways = new SqlGateways(scenario);
        for (int i = 0; i < MODELS; i++) {
            models.add(new Model("m" + i, SqlClient.patient(scenario.sim, gateways, "gateway-" + (1 + i % 2)), random));
        }
        models.getFirst().succeed("CREATE TABLE a.item (n int8 PRIMARY KEY); INSERT INTO a.item VALUES (1)");
        for (int run = 0; run < RUNS; run++) {
            boolean isQuiet = run % 3 == 1;
            String before = identities();
            for (Model model : models) {
                if (run == 0 || (!isQuiet && random.nextInt(4) == 0)) {
                    model.rewrite(random);
                }
            }
            build(random);

            for (Model model : models) {
                assertThat(model.succeed("TABLE " + model.name))
                        .as("%s after %s", model.name, done)
                        .isEqualTo(Long.toString(model.value()));
            }
            if (isQuiet) {
                assertThat(identities()).as("the views after %s", done).isEqualTo(before);
            }
        }
    }

    private @Nullable String identities() {
        return models.getFirst()
                .succeed("SELECT string_agg(oid::text, ' ' ORDER BY relname) FROM pg_class WHERE relname ~ '^m[0-9]'");
    }

    private void build(Random random) {
        List<Model> left = new ArrayList<>(models);
        while (!left.isEmpty()) {
            Model model = left.get(random.nextInt(left.size()));
            if (model.inputs.stream().noneMatch(left::contains) && model.sendNext()) {
                left.remove(model);
            }
        }
    }

    private final class Model {
        final String name;
        private final SqlClient thread;
        private final boolean isMaterialized;
        private final Deque<String> statements = new ArrayDeque<>();
        List<Model> inputs = List.of();
        private int constant;

        /** What its view reads, or null while dbt takes that for gone. */
        private @Nullable List<Model> builtOn;

        Model(String name, SqlClient thread, Random random) {
            this.name = name;
            this.thread = thread;
            this.isMaterialized = !models.isEmpty() && random.nextInt(3) == 0;
        }

        /** A materialized model has an input, so it is always taken for gone when its turn comes. */
        void rewrite(Random random) {
            inputs = models.subList(0, models.indexOf(this)).stream()
                    .filter(_ -> random.nextInt(5) < 2)
                    .toList();
            if (isMaterialized && inputs.isEmpty()) {
                inputs = List.of(models.getFirst());
            }
            constant = random.nextInt(1000);
        }

        long value() {
            return 1 + constant + inputs.stream().mapToLong(Model::value).sum();
        }

        /** Says whether the model is built. */
        boolean sendNext() {
            if (statements.isEmpty()) {
                // PostgreSQL's locks keep a swap and the cascade from a former input apart.
                if (builtOn != null && !builtOn.isEmpty()) {
                    return false;
                }
                plan();
            }
            succeed(statements.remove());
            if (statements.isEmpty()) {
                forgetDependents();
                builtOn = inputs;
            }
            return statements.isEmpty();
        }

        private void plan() {
            String query = inputs.stream()
                    .map(input -> " + (SELECT sum(n)::int8 FROM " + input.name + ")")
                    .collect(Collectors.joining("", "SELECT n + " + constant, " AS n FROM a.item"));
            statements.add("BEGIN");
            if (isMaterialized) {
                statements.add("CREATE MATERIALIZED VIEW IF NOT EXISTS %s AS %s".formatted(name, query));
                statements.add("COMMIT");
                return;
            }
            statements.add("CREATE VIEW %s_tmp AS %s".formatted(name, query));
            if (builtOn != null) {
                statements.add("ALTER TABLE %s RENAME TO %1$s_backup".formatted(name));
            }
            statements.add("ALTER TABLE %s_tmp RENAME TO %1$s".formatted(name));
            statements.add("COMMENT ON VIEW %s IS 'a model'".formatted(name));
            statements.add("COMMIT");
            statements.add("DROP VIEW IF EXISTS %s_backup CASCADE".formatted(name));
        }

        private void forgetDependents() {
            for (Model other : models) {
                if (other.builtOn != null && other.builtOn.contains(this)) {
                    other.builtOn = null;
                    other.forgetDependents();
                }
            }
        }

        @Nullable
        String succeed(String sql) {
            done.add(name + ": " + sql);
            SqlClient.Answer answer = thread.run(sql);
            assertThat(answer.state())
                    .as("%s, after %s", answer.message(), done)
                    .isNull();
            return answer.value();
        }
    }
}
