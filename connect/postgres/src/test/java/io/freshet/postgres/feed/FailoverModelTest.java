package io.freshet.postgres.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.postgres.server.History;
import io.freshet.postgres.server.PostgresSourceOptions;
import io.freshet.postgres.server.Slot;
import io.freshet.postgres.server.Timeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Four servers write, replicate, fall silent, lose slots and are promoted, also against each other. Their logs are lists of records
 * that never repeat, so the model knows what {@link Survey} and {@link History} can only infer from timelines.
 */
class FailoverModelTest {
    private static final int SEEDS = Integer.getInteger("failovers.seeds", 3000);
    private static final int STEPS = 150;

    @Test
    void noChoiceHidesTheLossOfACommitAndNoStopIsNeedless() {
        Set<String> outcomes = new HashSet<>();
        IntStream.range(0, SEEDS).forEach(seed -> new World(seed, true, outcomes).run());
        assertThat(outcomes)
                .contains(
                        "goes on",
                        "goes on after a promotion",
                        "its replication slot is lost",
                        "a failover took the server's log back, though no commit was lost",
                        "stops",
                        "waits");
    }

    @Test
    void rivalPromotionsAreToldApartOnlyByTheirDigests() {
        assertThatThrownBy(
                        () -> IntStream.range(0, SEEDS).forEach(seed -> new World(seed, false, new HashSet<>()).run()))
                .hasMessageContaining("share");
    }

    /** A record's position is its index plus one. Commits are positive, and other records negative. */
    private static final class Server {
        final ServerUrl address;
        final List<Long> records = new ArrayList<>(List.of(-1L));
        History history = new History(new Timeline(1, 1), List.of());
        boolean standby;
        boolean answers = true;
        boolean hasSlot = true;

        @Nullable
        Sighting last;

        Server(int number) {
            this.address = new ServerUrl("db" + number, 5432, "db", "user", "", Map.of());
            this.standby = number > 0;
        }
    }

    private static final class World {
        private final long seed;
        private final boolean hasDigests;
        private final Set<String> outcomes;
        private final SplittableRandom random;
        private final List<Server> servers =
                IntStream.range(0, 4).mapToObj(Server::new).toList();
        private final SourceDef source = PostgresSourceOptions.define(
                1, "s", servers.stream().map(server -> server.address).toList(), "p");
        private List<Long> taken = List.of(-1L);
        private History followed = servers.getFirst().history;
        private long clock = 1;

        World(long seed, boolean hasDigests, Set<String> outcomes) {
            this.seed = seed;
            this.hasDigests = hasDigests;
            this.outcomes = outcomes;
            this.random = new SplittableRandom(seed);
        }

        void run() {
            for (int step = 0; step < STEPS; step++) {
                clock++;
                Server server = any();
                switch (random.nextInt(20)) {
                    case 0 -> promote(server);
                    case 1 -> server.answers = false;
                    case 2, 3 -> server.answers = true;
                    case 4 -> server.hasSlot = !server.hasSlot;
                    case 5 -> rebuild(server, any());
                    case 6, 7, 8 -> {
                        if (!follow()) {
                            return;
                        }
                    }
                    default -> work(server);
                }
            }
        }

        private Server any() {
            return servers.get(random.nextInt(servers.size()));
        }

        private void work(Server server) {
            Server upstream = any();
            if (!server.standby) {
                server.records.add(random.nextBoolean() ? clock : -clock);
            } else if (common(server.records, upstream.records) == server.records.size()
                    && !server.history.timeline().isAfter(upstream.history.timeline())) {
                int end = random.nextInt(server.records.size(), upstream.records.size() + 1);
                server.records.addAll(List.copyOf(upstream.records.subList(server.records.size(), end)));
                List<History.Promotion> passed = upstream.history.promotions().stream()
                        .filter(promotion -> promotion.position() < end)
                        .toList();
                server.history = new History(
                        new Timeline(1, passed.isEmpty() ? 1 : passed.getLast().entered()), passed);
            }
        }

        private void promote(Server server) {
            if (server.standby) {
                int left = server.history.timeline().number();
                History.Promotion promotion =
                        new History.Promotion(left, left + 1, server.records.size(), hasDigests ? clock : null);
                server.history = new History(
                        new Timeline(1, left + 1),
                        Stream.concat(server.history.promotions().stream(), Stream.of(promotion))
                                .toList());
                server.records.add(-clock);
                server.standby = false;
            }
        }

        /** A primary that has been deposed becomes a standby of a later one. */
        private void rebuild(Server server, Server upstream) {
            if (!upstream.standby && upstream.history.timeline().isAfter(server.history.timeline())) {
                server.records.clear();
                server.records.addAll(upstream.records);
                server.history = upstream.history;
                server.standby = true;
                server.hasSlot = false;
            }
        }

        /** Returns false once the source has stopped for good. */
        private boolean follow() {
            for (Server server : servers) {
                long claimed = Math.min(server.history.shares(followed), Math.min(server.records.size(), taken.size()));
                assertThat(claimed)
                        .as("what %s is said to share with the log, in seed %d", server.address, seed)
                        .isLessThanOrEqualTo(common(server.records, taken));
            }
            Provenance origin =
                    new Provenance(followed.timeline(), 0, 0, null, null, followed.promotions(), null, null, null);
            Survey survey = survey(origin);
            try {
                take(
                        survey,
                        survey.choose(
                                new Standing(
                                        taken.size(),
                                        lastCommit(),
                                        origin.toOrigin(),
                                        null,
                                        Map.of(),
                                        null,
                                        null,
                                        null),
                                random.nextBoolean()));
            } catch (Stall stall) {
                if (stall.kind() == Stall.Kind.STOPPED_FOR_GOOD) {
                    assertThat(servers)
                            .as("servers that lack a commit, in seed %d", seed)
                            .anyMatch(server -> server.answers
                                    && !followed.timeline().isAfter(server.history.timeline())
                                    && common(server.records, taken) < lastCommit());
                    outcomes.add("stops");
                    return false;
                }
                assertThat(isHealthy())
                        .as("%s, in seed %d", stall.reason(), seed)
                        .isFalse();
                outcomes.add("waits");
            }
            return true;
        }

        private Survey survey(Provenance origin) {
            List<Sighting> answering = new ArrayList<>();
            List<String> silences = new ArrayList<>();
            for (Server server : servers) {
                if (server.answers) {
                    server.last = new Sighting(
                            server.address,
                            server.history,
                            server.standby,
                            server.records.size(),
                            server.hasSlot ? new Slot.State(false, 1, 0, false) : null,
                            false,
                            false,
                            servers.indexOf(server),
                            1,
                            clock);
                    answering.add(server.last);
                } else {
                    silences.add(server.address + " is silent");
                }
            }
            List<Sighting> heard = servers.stream()
                    .map(server -> server.last)
                    .filter(Objects::nonNull)
                    .toList();
            return Survey.of(source, answering, heard, silences, origin, (_, _) -> false);
        }

        private void take(Survey survey, Survey.Choice choice) {
            Server chosen = servers.get((int) choice.from().startedAt());
            assertThat(survey.answering())
                    .as("servers on a later timeline than the primary that was chosen, in seed %d", seed)
                    .noneMatch(seen -> !chosen.standby && seen.timeline().isAfter(chosen.history.timeline()));
            int common = common(chosen.records, taken);
            String reason = choice.snapshotReason();
            if (reason == null && !survey.survives(followed, taken.size())) {
                // The stream hands over no batch then.
                return;
            }
            assertThat(common)
                    .as("the records of %s that are the log's, for %s, in seed %d", chosen.address, reason, seed)
                    .isGreaterThanOrEqualTo(reason == null ? taken.size() : lastCommit());
            outcomes.add(
                    reason != null
                            ? reason
                            : chosen.history.equals(followed) ? "goes on" : "goes on after a promotion");
            chosen.hasSlot = true;
            taken = List.copyOf(chosen.records);
            followed = chosen.history;
        }

        /** Whether all answer, and have all of the one primary's log, which has all that was taken. */
        private boolean isHealthy() {
            Server furthest = servers.stream()
                    .max(Comparator.comparingInt(server -> server.records.size()))
                    .orElseThrow();
            return common(furthest.records, taken) == taken.size()
                    && servers.stream().filter(server -> !server.standby).count() == 1
                    && servers.stream().allMatch(server -> server.answers && server.records.equals(furthest.records));
        }

        private int lastCommit() {
            return IntStream.rangeClosed(1, taken.size())
                    .filter(position -> taken.get(position - 1) > 0)
                    .max()
                    .orElse(0);
        }

        private static int common(List<Long> one, List<Long> other) {
            int length = 0;
            while (length < Math.min(one.size(), other.size())
                    && one.get(length).equals(other.get(length))) {
                length++;
            }
            return length;
        }
    }
}
