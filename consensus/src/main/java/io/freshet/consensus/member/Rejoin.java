package io.freshet.consensus.member;

import io.freshet.consensus.storage.Ledger;
import io.freshet.consensus.storage.LogPosition;
import io.freshet.runtime.Env;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rule that lets a member return with a disk that has forgotten votes and acknowledgements.
 *
 * <ol>
 *   <li>It is silent until every other member has reported its term and last entry.
 *   <li>It takes the highest term, and counts its vote in that term as spent.
 *   <li>Until its own log is as good as the best reported, it backs no candidate whose log is not, itself included.
 *       Whatever it helped to commit is in that best log, so no leader that it elects can lack it.
 * </ol>
 *
 * The best log may end in entries that are later overwritten, so the survey is repeated and the bar lowered.
 */
final class Rejoin {
    private final Env env;
    private final Ledger ledger;
    private final Peers peers;
    private final Map<String, PeerMessage.Report> reports = new HashMap<>();
    private final Set<String> excused = new HashSet<>();
    private long survey;
    private @Nullable LogPosition bar;

    Rejoin(Env env, Ledger ledger, Peers peers) {
        this.env = env;
        this.ledger = ledger;
        this.peers = peers;
        this.survey = env.random().nextLong();
    }

    /** Whether the member may take part. */
    boolean isAdmitted() {
        return bar != null;
    }

    /** Whether the member's log is as good as any that it may once have had. */
    boolean isCaughtUp() {
        return mayBack(ledger.last());
    }

    /** Whether the member may support a candidate whose log ends here. */
    boolean mayBack(LogPosition candidate) {
        return bar != null && !candidate.isBehind(bar) && candidate.index() >= ledger.floor();
    }

    /** The members that have not answered the current survey. */
    List<String> awaited() {
        return peers.names().stream()
                .filter(name -> !reports.containsKey(name) && !excused.contains(name))
                .toList();
    }

    /** Stops waiting for a member, on an operator's word that this disk has forgotten nothing. */
    void excuse(String member) {
        excused.add(member);
    }

    /** Asks those that have not answered, for as long as their answers matter. */
    void ask() {
        if (!isCaughtUp()) {
            concludeIfAnswered();
            awaited().forEach(name -> peers.ask(name, new PeerMessage.Survey(survey)));
        }
    }

    void answer(String member, PeerMessage.Survey request) {
        PeerMessage.Report report = new PeerMessage.Report(request.id(), ledger.term(), ledger.last());
        ledger.whenDurable(() -> peers.send(member, report));
    }

    void onReport(String member, PeerMessage.Report report) {
        if (report.id() == survey) {
            reports.put(member, report);
            concludeIfAnswered();
        }
    }

    private void concludeIfAnswered() {
        if (!awaited().isEmpty()) {
            return;
        }
        LogPosition best = reports.values().stream()
                .map(PeerMessage.Report::last)
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.START);
        if (bar == null) {
            spendVote();
        }
        if (bar == null || best.isBehind(bar)) {
            bar = best;
        }
        reports.clear();
        survey = env.random().nextLong();
    }

    private void spendVote() {
        int term = reports.values().stream().mapToInt(PeerMessage.Report::term).reduce(ledger.term(), Math::max);
        if (term > ledger.term() || ledger.vote() == null) {
            ledger.setBallot(term, env.self().name());
        }
    }
}
