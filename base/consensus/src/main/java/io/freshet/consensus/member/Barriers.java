package io.freshet.consensus.member;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The pulses of one leadership, and the read barriers that wait for them. A barrier passes when a majority has echoed
 * a pulse that was sent after it, and what was committed before it has been applied.
 */
final class Barriers {
    private record Barrier(long round, long index, Consumer<Boolean> callback) {}

    /** How long the quickest follower has to echo, before the other is asked too. */
    private static final Duration PATIENCE = Duration.ofMillis(3);

    private final Env env;
    private final Peers peers;
    private final int term;
    private final LongSupplier appliedIndex;
    private final long[] echoed;
    private final Queue<Barrier> waiting = new ArrayDeque<>();
    private long sentRound;
    private long wantedRound;
    private boolean scheduled;

    /** In a group of three, the follower whose echo made the last majority. */
    private @Nullable String quickest;

    private Timer patience = () -> {};

    Barriers(Env env, Peers peers, int term, LongSupplier appliedIndex) {
        this.env = env;
        this.peers = peers;
        this.term = term;
        this.appliedIndex = appliedIndex;
        this.echoed = new long[peers.names().size()];
    }

    void add(long committedIndex, Consumer<Boolean> callback) {
        wantedRound = sentRound + 1;
        waiting.add(new Barrier(wantedRound, committedIndex, callback));
        pulseIfWanted();
    }

    /** Asks every follower. */
    void pulse() {
        patience.cancel();
        PeerMessage.Pulse pulse = new PeerMessage.Pulse(term, ++sentRound);
        peers.names().forEach(name -> peers.ask(name, pulse));
        release();
    }

    private void pulseForMajority() {
        if (quickest == null) {
            pulse();
        } else {
            peers.ask(quickest, new PeerMessage.Pulse(term, ++sentRound));
            patience = env.schedule(PATIENCE, this::pulse);
        }
    }

    void onEcho(String member, long round) {
        int peer = peers.names().indexOf(member);
        if (echoed.length == 2 && round == sentRound && confirmedRound() < round) {
            quickest = member;
            patience.cancel();
        }
        echoed[peer] = Math.max(echoed[peer], round);
        release();
        pulseIfWanted();
    }

    /** Answers the barriers that have passed. */
    void release() {
        if (waiting.isEmpty()) {
            return;
        }
        long confirmed = confirmedRound();
        while (!waiting.isEmpty()
                && waiting.element().round() <= confirmed
                && waiting.element().index() <= appliedIndex.getAsLong()) {
            waiting.remove().callback().accept(true);
        }
    }

    /** The leadership is over. */
    void abandon() {
        wantedRound = 0;
        patience.cancel();
        while (!waiting.isEmpty()) {
            waiting.remove().callback().accept(false);
        }
    }

    // With one round in flight at a time, the barriers that arrive meanwhile share the next.
    private void pulseIfWanted() {
        if (!scheduled && wantedRound > sentRound && confirmedRound() == sentRound) {
            scheduled = true;
            env.execute(() -> {
                scheduled = false;
                if (wantedRound > sentRound) {
                    pulseForMajority();
                }
            });
        }
    }

    private long confirmedRound() {
        long[] rounds = Arrays.copyOf(echoed, echoed.length + 1);
        rounds[echoed.length] = sentRound;
        Arrays.sort(rounds);
        return rounds[(rounds.length - 1) / 2];
    }
}
