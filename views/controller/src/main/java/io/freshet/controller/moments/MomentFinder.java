package io.freshet.controller.moments;

import io.freshet.controller.moments.Attempt.Wave;
import io.freshet.controller.moments.Source.Pace;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.runtime.Env;
import io.freshet.runtime.Stage;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's search for real moments. Normally one attempt covers every source, or among many, every source of one of their {@link Circles}.
 * A source that is slow or silent is
 * left out of those, so that it delays neither the others' commits nor their views, and gets attempts of its own.
 *
 * <p>The setting {@code moments.interval_ms} is the time between attempts.
 */
public final class MomentFinder {

    /** While nothing is committed, moments only keep the reported lag honest, so fewer will do. */
    private static final long IDLE_INTERVAL_MICROS = 200_000;
    /** How long a request for a fresh moment waits for one that has every source that isn't silent. */
    private static final long WIDE_WAIT_MICROS = 1_000_000;

    /** How long it waits for one that also has the causal sources. A reader of those can still get a late one. */
    private static final long CAUSAL_WAIT_MICROS = 100_000;

    private static final long STALLED_MICROS = 700_000;

    /** By then holds would have given two moments. */
    private static final long UNLUCKY_MICROS = 200_000;
    /** How often an attempt that delays no commit may be made for each tick, until one looks like succeeding. */
    private static final int TRIES = 12;
    /** Luck has just failed, and the views over one source wait for the last try. */
    private static final int TRIES_AFTER_A_HOLD = 3;

    private static final Duration CONFIRM_PATIENCE = Duration.ofMillis(30);
    /** In a patient attempt, how long the prompt sources may take. */
    private static final Duration LENIENT = Duration.ofMillis(50);

    /** Takes a real moment to the log. */
    public interface Proposer {
        void propose(Frontier frontier, long timeMicros, long tickMicros);
    }

    private record Request(long tickMicros, Consumer<Moment> callback) {}

    private record Kind(Set<String> circle, Pace pace) {}

    private final Env env;
    private final MomentLog log;
    private final MomentClock clock;
    private final LongSupplier tickMicros;
    private final Proposer proposer;
    private final List<Source> sources = new ArrayList<>();
    /** The kinds of attempt that are under way: a {@link Kind}, or a silent source. There is one of each at a time. */
    private final Set<Object> running = new HashSet<>();

    /** Those of them that began before a turn was due, will soon end, and read a source that has a hold. Their second readings would end it. */
    private final Set<Object> inTheWayOfHolds = new HashSet<>();

    private final Map<Set<String>, Manner> manners = new HashMap<>();
    private final HoldTurns holds;
    private final Instants instants = new Instants();
    private final CausalSources causal;
    private final List<Request> requests = new ArrayList<>();
    private final Map<String, Long> loggedAt = new HashMap<>();
    private final ReaderRate readers = new ReaderRate();
    private final Pacing pacing;
    private final Timer ticker;
    private final LongConsumer delays;
    private Set<List<String>> sourceSets = Set.of();
    private List<Set<String>> circles = List.of();
    private Frontier heads = Frontier.EMPTY;
    private long movedAtMicros;
    private long lastAttemptMicros;
    private boolean closed;

    public MomentFinder(Env env, Map<String, SourceProbe> probes, MomentLog log, MomentClock clock, Proposer proposer) {
        this.env = env;
        this.log = log;
        this.clock = clock;
        this.tickMicros = clock::tickMicros;
        this.proposer = proposer;
        this.holds = new HoldTurns(env, this::requestHold, this::attempt);
        this.causal = new CausalSources(env);
        this.delays = Stage.MOMENT.recorder(env);
        probes.forEach(this::add);
        loggedAt.put(Frontier.TIME, tickMicros.getAsLong());
        long interval = env.config().get(ClusterSetting.MOMENTS_INTERVAL).toMillis();
        this.pacing = new Pacing(interval * 1000, env.config().get(ClusterSetting.MOMENTS_STEP_PERCENT) / 100.0);
        this.ticker = env.every(Duration.ofMillis(interval), this::tick);
    }

    /** Takes a new source into the attempts. */
    public void add(String name, SourceProbe probe) {
        sources.add(new Source(name, probe));
        circles = List.of();
        loggedAt.put(name, tickMicros.getAsLong());
    }

    /** Proposes no more moments of this source. */
    public void drop(String name) {
        sources.stream().filter(source -> source.name().equals(name)).forEach(Source::drop);
        sources.removeIf(Source::isDropped);
        loggedAt.remove(name);
    }

    /** Takes how many views read each set of sources. From now on only those sets, and readers, are sure of moments. */
    public void serve(Map<List<String>, Long> views) {
        if (circles.isEmpty() || !sourceSets.equals(views.keySet())) {
            sourceSets = views.keySet();
            manners.clear();
            circles = Circles.of(sources.stream().map(Source::name).toList(), views);
        }
    }

    /** Does as {@link #takeFresh}, but while readers come often and sources commit, it waits for the next regular moment. */
    public void takeForReader(Consumer<Moment> callback) {
        long now = tickMicros.getAsLong();
        if (readers.isLone(now) || now - movedAtMicros > IDLE_INTERVAL_MICROS) {
            takeFresh(callback);
        } else {
            requests.add(new Request(now + 1, callback));
        }
    }

    /** Gives a logged moment that was taken after this call, and is behind no other. */
    public void takeFresh(Consumer<Moment> callback) {
        long now = tickMicros.getAsLong();
        requests.add(new Request(now + 1, callback));
        // Each attempt holds commits for a moment, so eager readers get at most one more every few milliseconds.
        long wait = Math.max(lastAttemptMicros + Source.PROMPT.toNanos() / 2000 - now, 1);
        env.schedule(Duration.ofNanos(wait * 1000), () -> {
            if (lastAttemptMicros <= now && !pacing.isSlowed()) {
                attempt();
            }
        });
    }

    /** Tells the finder of each entry that reaches the log. */
    public void logged(Moment entry) {
        delays.accept((tickMicros.getAsLong() - entry.tickMicros()) * 1000);
        Frontier committed = entry.frontier().withoutTime();
        if (!heads.hasAll(committed.sources()) || !heads.covers(committed)) {
            movedAtMicros = entry.tickMicros();
        }
        heads = log.heads();
        entry.frontier().sources().forEach(source -> loggedAt.merge(source, entry.tickMicros(), Math::max));
        if (requests.isEmpty()) {
            return;
        }
        boolean awaitsCausal = tickMicros.getAsLong() - requests.getFirst().tickMicros() < CAUSAL_WAIT_MICROS;
        List<String> wanted = sources.stream()
                .filter(source -> source.probe().isCausal()
                        ? awaitsCausal && sinceLogged(source.name()) < STALLED_MICROS
                        : (source.pace() != Pace.SILENT && source.probe().trouble() == null)
                                || sinceLogged(source.name()) < WIDE_WAIT_MICROS)
                .map(Source::name)
                .toList();
        for (Request request : List.copyOf(requests)) {
            Moment best = log.widestCurrent(request.tickMicros());
            boolean overdue = tickMicros.getAsLong() - request.tickMicros() > WIDE_WAIT_MICROS;
            if (best != null && (overdue || best.frontier().hasAll(wanted))) {
                requests.remove(request);
                request.callback().accept(best);
            }
        }
    }

    /** Whether one of these sources is being read, and has yet to come as far as this tick. */
    public boolean isBehind(List<String> names, long tick) {
        return sources.stream()
                .filter(source ->
                        names.contains(source.name()) && source.probe().isBeingRead())
                .anyMatch(source -> loggedAt.getOrDefault(source.name(), 0L) < tick);
    }

    /** Why there has been no recent moment of these sources, or null if there has been one or nobody knows. */
    public @Nullable String waitingFor(List<String> names) {
        List<Source> wanted =
                sources.stream().filter(source -> names.contains(source.name())).toList();
        for (Source source : wanted) {
            if (sinceLogged(source.name()) > STALLED_MICROS) {
                return "source " + source.name() + ", "
                        + Objects.requireNonNullElse(source.probe().trouble(), "whose primary doesn't answer");
            }
        }
        if (names.contains(Frontier.TIME) && clock.trouble() != null) {
            return clock.trouble();
        }
        List<String> remedies = wanted.stream()
                .map(source -> source.probe().remedy())
                .filter(Objects::nonNull)
                .toList();
        if (remedies.isEmpty() || wanted.size() == 1) {
            return null;
        }
        Moment latest = log.latest(names);
        return latest != null && !isStarved(wanted, latest)
                ? null
                : "a real moment of its sources, which keep committing between the two readings: "
                        + String.join("; ", remedies);
    }

    /** A source that lags has no later moment even by itself, and one that has a hold may be waiting for its turn. */
    private boolean isStarved(List<Source> wanted, Moment latest) {
        long age = tickMicros.getAsLong() - latest.tickMicros();
        return age > STALLED_MICROS
                || (wanted.stream().allMatch(source -> age - sinceLogged(source.name()) > UNLUCKY_MICROS)
                        && wanted.stream()
                                .anyMatch(source -> source.probe().remedy() != null
                                        && !source.probe().holdStopsCommits()));
    }

    public boolean isAnyStalled() {
        return sources.stream().anyMatch(source -> sinceLogged(source.name()) > STALLED_MICROS)
                || (sources.stream().anyMatch(source -> source.probe().remedy() != null)
                        && sourceSets.stream().anyMatch(names -> waitingFor(names) != null));
    }

    /** The age of the latest moment that had this source. */
    private long sinceLogged(String source) {
        return tickMicros.getAsLong() - loggedAt.getOrDefault(source, 0L);
    }

    /** Tells the finder, every now and then, how long the quickest run takes for a step. */
    public void observeLoad(long stepMicros) {
        pacing.observe(stepMicros, tickMicros.getAsLong());
    }

    public void close() {
        closed = true;
        ticker.cancel();
    }

    private void tick() {
        if (!pacing.isDue()) {
            return;
        }
        if (!isIdle()) {
            attempt();
            return;
        }
        // An attempt wakes every voter of every source, whereas a glance asks only the primaries.
        for (Source source : sources) {
            source.glance(position -> {
                if (!log.heads().covers(Frontier.of(source.name(), position))) {
                    movedAtMicros = tickMicros.getAsLong();
                    attempt();
                }
            });
        }
    }

    private void attempt() {
        if (closed) {
            return;
        }
        sources.stream().filter(source -> source.probe().isCausal()).forEach(this::readCausal);
        attemptReal();
    }

    /** Its time is read first, since a later one would leave the other sources' next moment behind. */
    private void readCausal(Source source) {
        OptionalLong time = clock.read();
        long position = clock.positionMicros();
        causal.read(
                source,
                tickMicros.getAsLong(),
                () -> {
                    if (!closed && !requests.isEmpty()) {
                        attemptReal();
                    }
                },
                (frontier, tick) -> propose(frontier, time, position, tick));
    }

    private void propose(Frontier frontier, OptionalLong time, long position, long tick) {
        if (!closed && time.isPresent() && !clock.isBefore(time.getAsLong()) && isWorthLogging(frontier, tick)) {
            proposer.propose(frontier.join(Frontier.of(Frontier.TIME, position)), time.getAsLong(), tick);
        }
    }

    private void attemptReal() {
        requestHold();
        lastAttemptMicros = tickMicros.getAsLong();
        if (circles.size() < 2 || !requests.isEmpty()) {
            attempt(Set.of(), sources);
            return;
        }
        for (Set<String> circle : circles) {
            attempt(
                    circle,
                    sources.stream()
                            .filter(source -> circle.contains(source.name()))
                            .toList());
        }
    }

    private void attempt(Set<String> circle, List<Source> members) {
        List<Source> heard = members.stream()
                .filter(source ->
                        source.pace() != Pace.SILENT && !source.probe().isCausal())
                .toList();
        if (mannerOf(circle).isThorough(heard, tickMicros.getAsLong())) {
            start(
                    new Kind(circle, Pace.NEAR),
                    List.of(new Wave(heard, Manner.PATIENCE, false, true)),
                    Source.NEAR,
                    true);
        } else {
            attemptByPace(circle, members);
        }
        for (Source source : at(Pace.SILENT, members)) {
            if (source.probe().isResponsive()) {
                start(source, List.of(new Wave(List.of(source), Source.SLOW)), Source.SLOW, false);
            }
        }
    }

    private Manner mannerOf(Set<String> circle) {
        return manners.computeIfAbsent(circle, _ -> new Manner());
    }

    private void attemptByPace(Set<String> circle, List<Source> members) {
        List<Source> prompt = at(Pace.PROMPT, members);
        List<Source> near = at(Pace.NEAR, members);
        List<Source> slow = at(Pace.SLOW, members);
        if (!prompt.isEmpty() || (near.isEmpty() && slow.isEmpty())) {
            start(
                    new Kind(circle, Pace.PROMPT),
                    List.of(new Wave(prompt, Source.PROMPT)),
                    CONFIRM_PATIENCE,
                    near.isEmpty() && slow.isEmpty());
        }
        if (!near.isEmpty()) {
            start(
                    new Kind(circle, Pace.NEAR),
                    List.of(new Wave(near, Source.NEAR), new Wave(prompt, LENIENT)),
                    Source.NEAR,
                    slow.isEmpty());
        }
        if (!slow.isEmpty()) {
            List<Wave> waves = Stream.of(
                            new Wave(slow, Source.SLOW), new Wave(near, Source.NEAR), new Wave(prompt, LENIENT))
                    .filter(wave -> !wave.sources().isEmpty())
                    .toList();
            start(new Kind(circle, Pace.SLOW), waves, Source.SLOW, true);
        }
    }

    private void requestHold() {
        List<Source> heard = sources.stream()
                .filter(source ->
                        source.pace() != Pace.SILENT && !source.probe().isCausal())
                .toList();
        List<Source> stoppable = heard.stream()
                .filter(source -> source.probe().holdStopsCommits())
                .toList();
        if (closed || (stoppable.isEmpty() && heard.stream().noneMatch(Instants::needsTurns)) || isIdle()) {
            return;
        }
        Stream<List<String>> sets = circles.size() < 2 || !requests.isEmpty()
                ? Stream.of(heard.stream().map(Source::name).toList())
                : circles.stream()
                        .map(circle -> heard.stream()
                                .map(Source::name)
                                .filter(circle::contains)
                                .toList());
        if (!holds.isComing() && sets.anyMatch(this::needsHold)) {
            holds.request(instants.toHold(stoppable, heard));
        }
    }

    private boolean needsHold(List<String> names) {
        Moment latest = log.latest(names);
        return names.size() > 1
                && (latest == null || tickMicros.getAsLong() - latest.tickMicros() >= HoldTurns.NEEDED_AFTER_MICROS);
    }

    private boolean isIdle() {
        return tickMicros.getAsLong() - movedAtMicros > IDLE_INTERVAL_MICROS
                && requests.isEmpty()
                && sources.stream().allMatch(source -> sinceLogged(source.name()) < IDLE_INTERVAL_MICROS);
    }

    /** A hold that stops commits first waits for those in progress, so such a source is not prompt in its turn. */
    private List<Source> at(Pace pace, List<Source> members) {
        return members.stream()
                .filter(source -> !source.probe().isCausal())
                .filter(source -> pace
                        == (source.pace() == Pace.PROMPT
                                        && holds.isDue()
                                        && source.probe().holdStopsCommits()
                                ? Pace.NEAR
                                : source.pace()))
                .toList();
    }

    private void start(Object kind, List<Wave> waves, Duration confirmPatience, boolean widest) {
        if ((widest && holds.isDue() && !inTheWayOfHolds.isEmpty()) || !running.add(kind)) {
            return;
        }
        if (!holds.isDue()
                && kind instanceof Kind own
                && own.pace() != Pace.SLOW
                && waves.stream()
                        .flatMap(wave -> wave.sources().stream())
                        .anyMatch(source -> source.probe().holdStopsCommits())) {
            inTheWayOfHolds.add(kind);
        }
        Consumer<Frontier> judge = _ -> {};
        if (widest && kind instanceof Kind own) {
            Manner manner = mannerOf(own.circle());
            int asked = waves.stream().mapToInt(wave -> wave.sources().size()).sum();
            manner.onAttempt(tickMicros.getAsLong());
            judge = frontier -> {
                if (frontier.sources().size() == asked) {
                    manner.onSuccess();
                }
            };
        }
        start(
                kind,
                waves,
                confirmPatience,
                holds.wasRecent() ? TRIES_AFTER_A_HOLD : TRIES * pacing.ticksAMoment(),
                widest && holds.isDue(),
                judge);
    }

    private void start(
            Object kind,
            List<Wave> waves,
            Duration confirmPatience,
            int tries,
            boolean stopsCommits,
            Consumer<Frontier> judge) {
        long startedAt = tickMicros.getAsLong();
        Attempt.Listener listener = new Attempt.Listener() {
            private OptionalLong time = OptionalLong.empty();
            private long position;
            private Consumer<Frontier> joining = _ -> {};

            @Override
            public void onInstant() {
                time = clock.read();
                position = clock.positionMicros();
                joining = causal.joining(startedAt, (wider, tick) -> propose(wider, time, position, tick));
            }

            @Override
            public void onMoment(Frontier frontier) {
                propose(frontier, time, position, startedAt);
                joining.accept(frontier);
                judge.accept(frontier);
            }

            @Override
            public boolean tryAgain() {
                // Its second reading would end a hold that had begun meanwhile.
                boolean again = tries > 1 && !holds.isComing();
                if (again) {
                    env.execute(() -> start(kind, waves, confirmPatience, tries - 1, stopsCommits, judge));
                }
                return again;
            }

            @Override
            public void onSettled() {
                if (stopsCommits) {
                    holds.taken(Duration.ofNanos(1000 * (tickMicros.getAsLong() - startedAt)));
                }
                running.remove(kind);
                boolean earlier = inTheWayOfHolds.remove(kind);
                if (earlier && holds.isDue() && inTheWayOfHolds.isEmpty()) {
                    env.execute(MomentFinder.this::attempt);
                }
            }
        };
        new Attempt(env, instants.arrange(waves, stopsCommits), confirmPatience, !stopsCommits, listener).start();
    }

    private boolean isWorthLogging(Frontier frontier, long startedAt) {
        Moment latest = log.latest(frontier.sources());
        return latest == null
                || !requests.isEmpty()
                || !latest.frontier().covers(frontier)
                || startedAt - latest.tickMicros() >= IDLE_INTERVAL_MICROS;
    }
}
