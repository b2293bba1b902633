package io.freshet.consensus.member;

import io.freshet.consensus.StateMachine;
import io.freshet.consensus.client.LeaderSessions;
import io.freshet.consensus.storage.LogEntry;

/** One term as leader. The state machine and clients learn of it only once the term's first entry is applied. */
final class Leadership<R> {
    final int term;
    final Proposals<R> proposals;
    final Barriers barriers;
    final Handover handover;

    private final StateMachine<R> machine;
    private final LeaderSessions sessions;
    private boolean announced;
    private boolean over;

    Leadership(
            int term,
            Proposals<R> proposals,
            Barriers barriers,
            Handover handover,
            StateMachine<R> machine,
            LeaderSessions sessions) {
        this.term = term;
        this.proposals = proposals;
        this.barriers = barriers;
        this.handover = handover;
        this.machine = machine;
        this.sessions = sessions;
    }

    boolean isAnnounced() {
        return announced;
    }

    /** Whether the entry, once applied, shows that nothing from earlier terms is still to come. */
    boolean isOpenedBy(LogEntry entry) {
        return entry.term() == term && entry.commands().isEmpty();
    }

    void announce() {
        if (!over) {
            announced = true;
            machine.onLeadershipGained(term);
            sessions.open(term);
        }
    }

    void end() {
        over = true;
        if (announced) {
            announced = false;
            machine.onLeadershipLost();
            proposals.abandon();
            barriers.abandon();
            sessions.closeAll();
        }
    }
}
