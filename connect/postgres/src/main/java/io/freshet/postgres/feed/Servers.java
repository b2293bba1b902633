package io.freshet.postgres.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Standing;
import io.freshet.postgres.server.Hold;
import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The lookouts of all of a source's servers. Any thread may ask them. */
final class Servers {
    private static final Duration BESIDE_A_PRIMARY = Duration.ofMillis(250);

    private final SourceDef source;
    private final Map<ServerUrl, Lookout> lookouts = new LinkedHashMap<>();
    private final Supplier<Standing> log;

    /** The pairs of runs whose logs have been found to differ. */
    private final Set<Set<Long>> apart = ConcurrentHashMap.newKeySet();

    /** For each server, the last time that its log was found to be the same as another's. */
    private final Map<ServerUrl, Match> matches = new ConcurrentHashMap<>();

    /** For each server, the last {@link Sighting#watch} in which it was found to have the log's history. */
    private final Map<ServerUrl, Long> proven = new ConcurrentHashMap<>();

    private record Match(Set<Long> runs, long upto) {}

    Servers(
            SourceDef source,
            Sessions sessions,
            Slot slot,
            LeaderMark mark,
            Hold hold,
            Supplier<Standing> log,
            Consumer<ServerUrl> onLost) {
        this.source = source;
        this.log = log;
        for (ServerUrl server : source.servers()) {
            lookouts.put(server, new Lookout(server, sessions, slot, mark, hold, () -> onLost.accept(server)));
        }
    }

    Collection<Lookout> lookouts() {
        return lookouts.values();
    }

    /** Before they are watched: takes over the sessions on which the proofs of an earlier definition's servers rest. */
    void inherit(Servers earlier) {
        if (earlier.source.resyncs() != source.resyncs()) {
            return;
        }
        earlier.proven.forEach((was, watch) -> lookouts.forEach((server, lookout) -> {
            if (lookout.inherit(Objects.requireNonNull(earlier.lookouts.get(was)), watch)) {
                proven.put(server, Lookout.INHERITED);
            }
        }));
    }

    /** Asks every server now, and waits this long for them. */
    Survey ask(Duration patience) throws InterruptedException {
        return since(ask(lookouts(), patience));
    }

    /**
     * Asks every server now. It waits for all that had not fallen silent, though not for long once a primary has answered. It gives null if
     * none has, and a silent one is back that its lookout has yet to hear.
     */
    @Nullable
    Survey findPrimary() throws InterruptedException {
        List<Lookout> awaited =
                lookouts().stream().filter(lookout -> !lookout.isSilent()).toList();
        long askedAt = ask(awaited, BESIDE_A_PRIMARY);
        for (Lookout lookout : awaited) {
            boolean finished = false;
            while (!finished && since(askedAt).answering().stream().allMatch(Sighting::standby)) {
                finished = lookout.polling.await(askedAt, System.nanoTime() + BESIDE_A_PRIMARY.toNanos());
            }
        }
        if (since(askedAt).answering().stream().allMatch(Sighting::standby) && hasAnyComeBack(awaited)) {
            return null;
        }
        return since(askedAt);
    }

    /** What has been heard within this time. */
    Survey within(Duration age) {
        return since(System.nanoTime() - age.toNanos());
    }

    /** Asks these servers now, and waits this long for them. */
    void askAgain(List<Sighting> some, Duration patience) throws InterruptedException {
        ask(
                some.stream()
                        .map(seen -> Objects.requireNonNull(lookouts.get(seen.server())))
                        .toList(),
                patience);
    }

    /** The last that was heard from each server that has ever answered. */
    List<Sighting> latest() {
        return lookouts().stream().map(Lookout::latest).filter(Objects::nonNull).toList();
    }

    /** The server has been found to have the log's history since it was sighted so. */
    void noteProven(Sighting seen) {
        proven.merge(seen.server(), seen.watch(), Math::max);
    }

    /** Whether one session has lasted from such a finding to this sighting, so that the server can't have been restored in between. */
    boolean isProven(Sighting seen) {
        return proven.getOrDefault(seen.server(), -1L) == seen.watch();
    }

    /** Neither can come to have the other's history without a restart. */
    void noteApart(Sighting one, Sighting other) {
        apart.add(runsOf(one, other));
    }

    boolean areApart(Sighting one, Sighting other) {
        return apart.contains(runsOf(one, other));
    }

    void noteShared(Sighting own, Sighting other, long upto) {
        matches.put(other.server(), new Match(runsOf(own, other), upto));
    }

    /** How far the other's log was last found to be the same as this one's, or 0. */
    long sharedBy(Sighting own, Sighting other) {
        Match last = matches.get(other.server());
        return last != null && last.runs().equals(runsOf(own, other)) ? last.upto() : 0;
    }

    private boolean hasAnyComeBack(List<Lookout> asked) {
        return lookouts().stream()
                .filter(lookout -> lookout.isSilent() || !asked.contains(lookout))
                .map(lookout -> CompletableFuture.supplyAsync(lookout::takesLogins, Thread::startVirtualThread))
                .toList()
                .stream()
                .anyMatch(CompletableFuture::join);
    }

    private static Set<Long> runsOf(Sighting one, Sighting other) {
        return Set.copyOf(List.of(one.startedAt(), other.startedAt()));
    }

    private static long ask(Collection<Lookout> some, Duration patience) throws InterruptedException {
        long now = System.nanoTime();
        some.forEach(lookout -> lookout.polling.poke());
        for (Lookout lookout : some) {
            lookout.polling.await(now, now + patience.toNanos());
        }
        return now;
    }

    private Survey since(long nanos) {
        List<Sighting> answering = new ArrayList<>();
        List<Sighting> heard = new ArrayList<>();
        List<String> silences = new ArrayList<>();
        for (Lookout lookout : lookouts()) {
            Sighting seen = lookout.since(nanos);
            if (seen == null) {
                silences.add(lookout.silence());
                Optional.ofNullable(lookout.latest()).ifPresent(heard::add);
            } else {
                answering.add(seen);
                heard.add(seen);
            }
        }
        Provenance origin = Provenance.of(log.get());
        return Survey.of(
                source,
                answering,
                heard,
                silences,
                origin != null && origin.resyncs() == source.resyncs() ? origin : null,
                this::areApart);
    }
}
