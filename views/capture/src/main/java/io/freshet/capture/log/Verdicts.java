package io.freshet.capture.log;

import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.ProbeReadings;
import io.freshet.connect.api.RecentLog;
import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.Standing;
import io.freshet.core.Check;
import io.freshet.runtime.net.Link;
import io.freshet.source.SourceProbe.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers the probe's pairs of readings. The connector finds them in the log, and this keeps every position from being a moment at which
 * the tables may not have been the upstream's.
 */
final class Verdicts {
    private record Question(long ticket, long id, ProbeReadings readings, Link<CaptureProtocol.Reply> link) {}

    private record Evidence(Standing standing, SourceStatus status, RecentCommits recent) implements RecentLog {
        @Override
        public boolean anyCommit(long after, long upto, CommitTest test) {
            return recent.any(after, upto, test);
        }

        @Override
        public OptionalLong lastWithin(Predicate<Cursor> hasAll, CommitTest has) {
            return recent.lastWithin(hasAll, has);
        }
    }

    private final List<Question> open = new ArrayList<>();
    private RecentCommits recent;
    private long tickets;
    private long found;
    /** The upstream has shown its history since the questions up to this one came. */
    private long witnessed;

    Verdicts(Standing log) {
        this.recent = new RecentCommits(log.head(), log.cursor());
    }

    long found() {
        return found;
    }

    void ask(CaptureProtocol.Judge request, Link<CaptureProtocol.Reply> link, Feeder feeder) {
        tickets++;
        Question question = new Question(tickets, request.id(), feeder.probe(tickets, request.readings()), link);
        open.add(question);
        question.readings().whenTaken(hasMoved -> {
            if (open.contains(question)) {
                link.send(new CaptureProtocol.Judged(question.id(), new Verdict.Deferred(false, hasMoved)));
            }
        });
    }

    void onApplied(Command command, Standing log) {
        switch (command) {
            case Command.Commits commits -> {
                for (int i = 0; i < commits.positions().length && commits.positions()[i] <= log.head(); i++) {
                    recent.add(commits.positions()[i], commits.ids()[i]);
                }
                if (log.invalid() == null) {
                    recent.addCursor(commits.upto(), commits.cursor());
                }
            }
            case Command.Seal seal
            when seal.position() <= log.head() -> {
                recent.add(seal.position(), seal.id());
                recent.addCursor(seal.position(), seal.cursor());
            }
            case Command.Restart _ -> {
                recent = new RecentCommits(log.head(), log.cursor());

                // The views may have yet to be planned for these tables.
                witnessed = 0;
            }
            default -> {}
        }
    }

    /** Gives up the open questions. A new feeder has not heard of them, and a probe with many open asks no more. */
    void dismiss() {
        open.forEach(question -> question.link().send(new CaptureProtocol.Judged(question.id(), new Verdict.Moved())));
        open.clear();
    }

    /** Takes no position for a moment that is after the one and up to the other. */
    void onGap(long after, long upto) {
        recent.addGap(after, upto);
    }

    /** The log must already have whatever change of history the witness showed. */
    void onWitnessed(long ticket) {
        witnessed = Math.max(witnessed, ticket);
    }

    /**
     * Answers what can be answered.
     *
     * @param soundFrom the first position that may be taken for a moment
     */
    void judge(Standing standing, long soundFrom, SourceStatus status) {
        RecentLog log = new Evidence(standing, status, recent);
        open.removeIf(question -> {
            Verdict verdict = verdictOn(question, log, soundFrom);
            if (verdict != null) {
                found += verdict instanceof Verdict.Moved ? 0 : 1;
                question.link().send(new CaptureProtocol.Judged(question.id(), verdict));
            }
            return verdict != null || !question.link().isOpen();
        });
    }

    private @Nullable Verdict verdictOn(Question question, RecentLog log, long soundFrom) {
        if (log.standing().origin() == null || question.readings().isOutdated(log)) {
            return new Verdict.Moved();
        }
        if (question.ticket() > witnessed) {
            return null;
        }
        return switch (question.readings().findIn(log)) {
            case ProbeReadings.Finding.Pending _ -> null;
            case ProbeReadings.Finding.Nowhere _ -> new Verdict.Moved();
            case ProbeReadings.Finding.Found(OptionalLong stoodAt, long second) -> {
                Check.that(second <= log.standing().head(), "a reading was found at %d, beyond the head", second);
                long knownAfter = Math.max(recent.knownAfter(), soundFrom);
                if (stoodAt.isPresent() && second >= knownAfter && isSound(stoodAt.getAsLong(), knownAfter)) {
                    yield new Verdict.StoodAt(stoodAt.getAsLong());
                }
                yield isSound(second, knownAfter) ? new Verdict.MovedTo(second) : new Verdict.Moved();
            }
        };
    }

    private boolean isSound(long position, long knownAfter) {
        return position >= knownAfter && !recent.isInGap(position);
    }
}
