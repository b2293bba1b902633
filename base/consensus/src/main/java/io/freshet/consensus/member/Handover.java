package io.freshet.consensus.member;

import io.freshet.consensus.client.LeaderSessions;
import io.freshet.consensus.raft.RaftEngine;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.List;

/** Ends a leadership without a wait for its silence: the log stands still until a follower has all of it, and that one stands at once. */
final class Handover {
    /** If no heir draws level in this time, commits go on. */
    private static final Duration PATIENCE = Duration.ofMillis(300);

    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(3);

    private final Env env;
    private final RaftEngine engine;
    private final Proposals<?> proposals;
    private final LeaderSessions sessions;
    private List<String> heirs = List.of();
    private boolean isUnderWay;

    Handover(Env env, RaftEngine engine, Proposals<?> proposals, LeaderSessions sessions) {
        this.sessions = sessions;
        this.env = env;
        this.engine = engine;
        this.proposals = proposals;
    }

    /** Also true for a while after one has failed. */
    boolean isUnderWay() {
        return isUnderWay;
    }

    /** Hands over to whichever of these is first to have the whole log. */
    void begin(List<String> candidates) {
        isUnderWay = true;
        heirs = candidates;
        proposals.setPaused(true);
        sessions.warnOfHandover();
        env.schedule(PATIENCE, () -> {
            heirs = List.of();
            proposals.setPaused(false);
        });
        env.schedule(BETWEEN_TRIES, () -> isUnderWay = false);
        proceed();
    }

    /** Called whenever the engine has made progress as the leader. */
    void proceed() {
        for (String heir : heirs) {
            if (engine.entriesLacked(heir) == 0) {
                heirs = List.of();
                engine.handOverTo(heir);
                return;
            }
        }
    }
}
