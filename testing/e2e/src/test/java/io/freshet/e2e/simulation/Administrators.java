package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.e2e.simulation.SqlClient.Answer;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * SQL clients that make roles, grants, tables and views, each once, and others that remove whatever they see. So
 * anything that appears twice, or after it was known not to have been made, shows a change that was applied wrongly.
 */
final class Administrators {
    private static final int MAKERS = 3;
    private static final int REMOVERS = 3;

    private enum Kind {
        ROLE(
                "CREATE ROLE %s",
                "REVOKE ALL ON a.t FROM %1$s; DROP ROLE %1$s",
                (catalog, name) -> catalog.roles().find(name).isPresent()),
        GRANT(
                "CREATE ROLE %1$s; GRANT SELECT ON a.t TO %1$s",
                "REVOKE SELECT ON a.t FROM %s",
                (catalog, name) -> catalog.roles()
                        .find(name)
                        .filter(role -> !role.grants().isEmpty())
                        .isPresent()),
        TABLE(
                "CREATE TABLE b.%s (id int PRIMARY KEY)",
                "DROP TABLE b.%s", (catalog, name) -> catalog.table("b", name).isPresent()),
        VIEW(
                "CREATE MATERIALIZED VIEW %s AS SELECT count(*) FROM a.t",
                "DROP MATERIALIZED VIEW %s",
                (catalog, name) -> catalog.view(name).isPresent());

        final String make;
        final String remove;

        @SuppressWarnings("ImmutableEnumChecker") // A lambda that captures nothing.
        final BiPredicate<Catalog, String> exists;

        Kind(String make, String remove, BiPredicate<Catalog, String> exists) {
            this.make = make;
            this.remove = remove;
            this.exists = exists;
        }
    }

    private static final class Thing {
        final Kind kind;
        final String name;

        @Nullable
        Answer made;

        @Nullable
        Answer removed;

        @Nullable
        String transaction;

        Duration settled = Duration.ZERO;
        boolean seen;
        boolean removing;

        /** Whether a change that was sent after its maker's error has been applied without it. */
        boolean overtaken;

        Thing(Kind kind, String name) {
            this.kind = kind;
            this.name = name;
        }

        boolean isIn(Catalog catalog) {
            return kind.exists.test(catalog, name);
        }

        @Override
        public String toString() {
            return kind + " " + name + " (made: " + made + ", removed: " + removed + ")";
        }
    }

    private final Simulation sim;
    private final SqlGateways gateways;
    private final List<Thing> things = new ArrayList<>();
    private int running = MAKERS + REMOVERS;
    private boolean stopped;

    Administrators(Simulation sim, SqlGateways gateways) {
        this.sim = sim;
        this.gateways = gateways;
        for (int i = 0; i < MAKERS; i++) {
            make(new SqlClient(sim, gateways));
        }
        for (int i = 0; i < REMOVERS; i++) {
            remove(new SqlClient(sim, gateways));
        }
    }

    /** Ends the changes, and checks what every client was told against the catalog. */
    void check() {
        stopped = true;
        sim.runUntil(() -> running == 0);
        sim.runFor(Duration.ofSeconds(2));
        observe();
        assertThat(things).anyMatch(thing -> thing.removed != null && thing.removed.succeeded());
        for (Thing thing : things) {
            if (!thing.made.isUnknown()) {
                assertThat(thing.seen).as("%s was made", thing).isEqualTo(thing.made.succeeded());
            }
            if (thing.transaction != null) {
                assertThat(gateways.run("SELECT pg_xact_status('" + thing.transaction + "')"))
                        .as("the status of %s", thing)
                        .isEqualTo(thing.seen ? "committed" : "aborted");
            }
            if (thing.removed != null && !thing.removed.isUnknown()) {
                assertThat(thing.isIn(gateways.catalog()))
                        .as("%s is left", thing)
                        .isEqualTo(!thing.removed.succeeded());
            }
        }
    }

    private void observe() {
        Catalog catalog = gateways.catalog();
        for (Thing thing : things) {
            if (!thing.seen && thing.isIn(catalog)) {
                assertThat(thing.overtaken)
                        .as("%s landed after a later change", thing)
                        .isFalse();
                thing.seen = true;
            }
        }
    }

    private void make(SqlClient client) {
        Kind kind = Kind.values()[sim.random().nextInt(Kind.values().length)];
        Thing thing = new Thing(kind, "thing_" + things.size());
        Duration sent = sim.elapsed();
        things.add(thing);
        String prelude = sim.random().nextInt(3) == 0 ? "SELECT pg_current_xact_id(); " : "";
        client.query(prelude + kind.make.formatted(thing.name), answer -> {
            thing.transaction = answer.value();
            thing.made = answer;
            thing.settled = sim.elapsed().plus(answer.grace());
            observe();
            if (answer.succeeded()) {
                things.stream()
                        .filter(earlier -> earlier.made != null && earlier.settled.compareTo(sent) < 0)
                        .forEach(earlier -> earlier.overtaken = true);
            }
            soon(150, () -> make(client));
        });
    }

    private void remove(SqlClient client) {
        observe();
        Thing thing = things.reversed().stream()
                .filter(each -> each.seen && !each.removing)
                .findFirst()
                .orElse(null);
        if (thing == null) {
            soon(20, () -> remove(client));
            return;
        }
        thing.removing = true;
        client.query(thing.kind.remove.formatted(thing.name), answer -> {
            thing.removed = answer;
            soon(20, () -> remove(client));
        });
    }

    private void soon(int longestMillis, Runnable next) {
        if (stopped) {
            running--;
        } else {
            sim.after(Duration.ofMillis(sim.random().nextInt(longestMillis)), next);
        }
    }
}
