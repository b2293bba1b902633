package io.freshet.controller.moments;

import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Calls;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The median of the voters' wall clocks. A moment's time never goes back, so one clock that ran wild could otherwise
 * throw it into the future for good. The voters also keep each other's {@link TickClock}s.
 */
public final class VoterClocks {
    private static final Protocol<Ask, Reading> PROTOCOL = Protocol.of("controller/clock", 3, Ask.class, Reading.class);
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration RETRY = Duration.ofMillis(100);

    /** How long after a reboot the voters wait for the clocks of other nodes. */
    private static final Duration WITNESS_PATIENCE = Duration.ofSeconds(5);

    private record Ask() {}

    private record Reading(
            long wallMicros,
            @Nullable Long tickMicros,
            @Nullable Long recalledTickMicros,
            @Nullable Long guessedTickMicros) {}

    private final Env env;
    private final TickClock ticks;
    private final MachineClocks machines;
    private final ExpiryClock expiry;
    private final List<Peer> peers = new ArrayList<>();
    private final Set<String> met = new HashSet<>();
    private final long startedNanos;
    private long sleptMicros;

    public VoterClocks(Env env) {
        this.env = env;
        this.ticks = new TickClock(env);
        this.machines = new MachineClocks(env);
        this.startedNanos = env.nanoTime();
        this.expiry = new ExpiryClock(env, this::sleptMicros);
        ClockNote note = new ClockNote(env, "clock");
        note.recall().ifPresent(noted -> ticks.recall(noted.micros()));
        // The next process would take a guess for a measurement.
        note.keep(() -> ticks.isSet() && !ticks.isGuess()
                ? Optional.of(new ClockNote.Reading(ticks.micros(), 0))
                : Optional.empty());
        Calls.serve(
                env.network(),
                PROTOCOL,
                (_, reply) -> reply.accept(new Reading(
                        env.wallMicros(),
                        ticks.isSet() ? ticks.micros() : null,
                        ticks.recalledMicros(),
                        ticks.guessedUpToMicros())));
        meetVoters();
        env.onMembership(this::meetVoters);
    }

    private void meetVoters() {
        for (String voter : env.config().names(Role.CONTROLLER)) {
            if (!voter.equals(env.self().name()) && met.add(voter)) {
                Peer peer = new Peer(new CallClient<>(env, voter, PROTOCOL));
                peers.add(peer);
                peer.ask();
            }
        }
    }

    public TickClock ticks() {
        return ticks;
    }

    public ExpiryClock expiry() {
        return expiry;
    }

    MachineClocks machines() {
        return machines;
    }

    /** The monotonic clock, for a leader. */
    public long leadersTickMicros(MomentLog log) {
        measureOutage(log);
        return ticks.micros();
    }

    /** Sets the monotonic clock if no voter has kept it going, as when all have restarted, and returns whether it is set. */
    boolean measureOutage(MomentLog log) {
        if (!ticks.isSet()) {
            medianMicros().ifPresent(wall -> measureOutage(log, wall));
        } else if (ticks.isGuess()) {
            ticks.passed(log.latestTickMicros());
        }
        return ticks.isSet();
    }

    /** How long ago the last moment was. The voters' clocks tell, if an uptime bears them out, or else other machines' clocks. */
    private void measureOutage(MomentLog log, long wall) {
        long last = log.latestTickMicros();
        long claimed = log.lastSeq() == 0 ? 0 : wall - log.timeMicros();
        Long recalled = ticks.recalledMicros();
        if (claimed <= MomentClock.LEAP_MICROS) {
            ticks.set(last + claimed);
        } else if (recalled != null) {
            ticks.set(last + claimed - recalled > MomentClock.LEAP_MICROS ? recalled : last + claimed);
        } else {
            machines.bearOutAmongHeard(log.timeMicros(), wall).ifPresent(heard -> endOutageAt(log, heard));
        }
    }

    /** No view may wait long for the machines that are away, so without them the outage's length is a guess. */
    private void endOutageAt(MomentLog log, long heardMicros) {
        if (machines.isWellWitnessed() || env.nanoTime() - startedNanos >= WITNESS_PATIENCE.toNanos()) {
            long tick = log.latestTickMicros() + heardMicros - log.timeMicros();
            long witnessed = machines.bearOut(log.timeMicros(), heardMicros).orElse(log.timeMicros());
            if (heardMicros - witnessed > MomentClock.LEAP_MICROS) {
                ticks.guessed(tick);
            }
            ticks.set(tick);
        }
    }

    /** How long this voter's machine has slept, since some time that doesn't change. */
    long sleptMicros() {
        env.uptime().ifPresent(uptime -> sleptMicros = uptime.micros() - env.nanoTime() / 1000);
        return sleptMicros;
    }

    /** The time now, once a majority of the clocks has been read. Of two middle readings it is the earlier. */
    OptionalLong medianMicros() {
        List<Long> readings = new ArrayList<>(List.of(env.wallMicros()));
        for (Peer peer : peers) {
            if (peer.offsetMicros != null) {
                readings.add(peer.offsetMicros + env.nanoTime() / 1000);
            }
        }
        readings.sort(null);
        return readings.size() * 2 > peers.size() + 1
                ? OptionalLong.of(readings.get((readings.size() - 1) / 2))
                : OptionalLong.empty();
    }

    private final class Peer {
        private final CallClient<Ask, Reading> client;
        /** Its wall clock less this node's monotonic one. */
        private @Nullable Long offsetMicros;

        Peer(CallClient<Ask, Reading> client) {
            this.client = client;
        }

        void ask() {
            client.call(new Ask(), PERIOD, outcome -> {
                if (outcome instanceof Outcome.Done<Reading>(Reading reading)) {
                    offsetMicros = reading.wallMicros() - env.nanoTime() / 1000;
                    if (reading.tickMicros() != null) {
                        ticks.set(reading.tickMicros());
                    }
                    if (reading.guessedTickMicros() != null) {
                        ticks.guessed(reading.guessedTickMicros());
                    }
                    if (reading.recalledTickMicros() != null) {
                        ticks.recall(reading.recalledTickMicros());
                    }
                    env.schedule(PERIOD, this::ask);
                } else {
                    // A link can stay silent for good, so the next call makes a new one.
                    client.close();
                    env.schedule(RETRY, this::ask);
                }
            });
        }
    }
}
