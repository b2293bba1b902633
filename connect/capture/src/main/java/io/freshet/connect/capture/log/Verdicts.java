package io.freshet.connect.capture.log;

import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Standing;
import io.freshet.connect.api.Timeline;
import io.freshet.runtime.net.Link;
import io.freshet.source.SourceProbe.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Judges the probe's pairs of readings against the log. The first reading was real at the instant between the rounds if
 * no later commit had ended by the second or was within another source's first, and no promotion had happened: see {@code journal/postgres-moments.md}.
 */
final class Verdicts {
    private record Question(long ticket, CaptureProtocol.Readings readings, Link<CaptureProtocol.Reply> link) {}

    private final List<Question> open = new ArrayList<>();
    private RecentCommits recent;
    private long tickets;
    private long found;
    /** The decoding server has been asked for its timeline since the questions up to this one came. */
    private long witnessed;

    Verdicts(long head) {
        this.recent = new RecentCommits(head);
    }

    long found() {
        return found;
    }

    /** Takes a question, and gives its ticket. */
    long ask(CaptureProtocol.Readings readings, Link<CaptureProtocol.Reply> link) {
        open.add(new Question(++tickets, readings, link));
        return tickets;
    }

    void onApplied(Command command, long head) {
        switch (command) {
            case Command.Commits commits -> {
                for (int i = 0; i < commits.positions().length && commits.positions()[i] <= head; i++) {
                    recent.add(commits.positions()[i], commits.xids()[i]);
                }
            }
            case Command.Seal seal when seal.position() <= head -> recent.add(seal.position(), seal.xid());
            case Command.Restart _ -> {
                recent = new RecentCommits(head);

                // The views may have yet to be planned for these tables.
                witnessed = 0;
            }
            default -> {}
        }
    }

    /** Gives up the open questions. A new feeder has not heard of them, and a probe with many open asks no more. */
    void dismiss() {
        open.forEach(question -> question.link()
                .send(new CaptureProtocol.Judged(question.readings().id(), new Verdict.Moved())));
        open.clear();
    }

    /** Takes no position for a moment that is after the one and up to the other. */
    void onGap(long after, long upto) {
        recent.addGap(after, upto);
    }

    /** The log must already have whatever change of timeline the witness showed. */
    void onWitnessed(long ticket) {
        witnessed = Math.max(witnessed, ticket);
    }

    /**
     * Answers what can be answered.
     *
     * @param soundFrom the first position that may be taken for a moment
     * @param latest the latest timeline that any server has been seen on
     */
    void judge(Standing log, long soundFrom, @Nullable Timeline latest) {
        open.removeIf(question -> {
            Verdict verdict = verdictOn(question, log, soundFrom, latest);
            if (verdict != null) {
                found += verdict instanceof Verdict.Moved ? 0 : 1;
                question.link()
                        .send(new CaptureProtocol.Judged(question.readings().id(), verdict));
            }
            return verdict != null || !question.link().isOpen();
        });
    }

    private @Nullable Verdict verdictOn(Question question, Standing log, long soundFrom, @Nullable Timeline latest) {
        CaptureProtocol.Readings readings = question.readings();
        Origin origin = log.origin();
        if (origin == null
                || origin.timeline().isAfter(readings.timeline())
                || (latest != null && latest.isAfter(readings.timeline()))) {
            return new Verdict.Moved();
        }
        if (question.ticket() > witnessed || log.head() < readings.second()) {
            return null;
        }
        long knownAfter = Math.max(recent.knownAfter(), soundFrom);
        if (!origin.timeline().equals(readings.timeline()) || readings.second() < knownAfter) {
            return new Verdict.Moved();
        }
        if (readings.first() >= knownAfter
                && !recent.isInGap(readings.first())
                && !recent.anyCounts(
                        readings.first(), readings.second(), readings.othersFirst(), readings.visibility())) {
            return new Verdict.Stood();
        }
        return recent.isInGap(readings.second()) ? new Verdict.Moved() : new Verdict.MovedTo(readings.second());
    }
}
