package io.freshet.consensus.member;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.raft.RaftMessage;
import io.freshet.consensus.storage.LogEntry;
import io.freshet.consensus.storage.LogPosition;
import io.freshet.consensus.storage.RaftLog;
import io.freshet.consensus.storage.Reigns;
import io.freshet.runtime.Env;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
 *
 * <p>A copy of a whole cluster has the same history as its original, and then commits other things. A report from a member
 * whose commits have parted from this one's doesn't count, so neither is admitted on the other's word.
 */
final class Rejoin {
    private final Env env;
    private final RaftLog ledger;
    private final Applier<?> applier;
    private final Peers peers;
    private final Runnable onOutvoted;
    private final Set<String> doubted = new HashSet<>();
    private final Set<String> diverged = new HashSet<>();
    private final Map<String, PeerMessage.Report> reports = new HashMap<>();
    private final Set<String> excused = new HashSet<>();
    private long survey;
    private @Nullable LogPosition bar;

    Rejoin(Env env, Recovery parts, Peers peers, Runnable onOutvoted) {
        this.env = env;
        this.ledger = parts.ledger();
        this.applier = parts.applier();
        this.onOutvoted = onOutvoted;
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

    /** Whether the member may hear or send this. */
    boolean allows(RaftMessage message) {
        return !(message instanceof RaftMessage.Canvass canvass) || mayBack(canvass.last());
    }

    /** Whether the member may support a candidate whose log ends here. */
    private boolean mayBack(LogPosition candidate) {
        return bar != null && !candidate.isBehind(bar) && candidate.index() >= ledger.floor();
    }

    /** The members that have not answered the current survey. */
    List<String> awaited() {
        return peers.names().stream()
                .filter(name -> !reports.containsKey(name) && !excused.contains(name))
                .toList();
    }

    boolean hasDiverged(String member) {
        return diverged.contains(member) || doubted.contains(member);
    }

    /** Stops waiting for a member, on an operator's word that this disk has forgotten nothing. */
    void excuse(String member) {
        excused.add(member);
    }

    void forget(String member) {
        reports.remove(member);
    }

    /** Asks those that have not answered, for as long as their answers matter. */
    void ask() {
        if (!isCaughtUp()) {
            concludeIfAnswered();
            awaited().forEach(name -> peers.ask(name, new PeerMessage.Survey(survey)));
        }
    }

    void answer(String member, PeerMessage.Survey request) {
        PeerMessage.Report report = ownReport(request.id());
        ledger.whenDurable(() -> peers.send(member, report));
    }

    void onReport(String member, PeerMessage.Report report) {
        if (report.id() != survey) {
            return;
        }
        PeerMessage.Report own = ownReport(survey);
        if (!own.holds(report) && !report.holds(own)) {
            diverged.add(member);
            if (2 * diverged.size() > peers.names().size() + 1) {
                onOutvoted.run();
            }
        } else {
            diverged.remove(member);
            reports.put(member, report);
            concludeIfAnswered();
        }
    }

    private PeerMessage.Report ownReport(long id) {
        Reigns reigns = applier.reigns();
        Bookmark applied =
                reigns.latest().isEmpty() ? null : reigns.at(applier.applied().index());
        for (List<LogEntry> later : List.of(applier.backlog(), ledger.uncommitted())) {
            for (LogEntry entry : later) {
                reigns = reigns.after(entry);
            }
        }
        return new PeerMessage.Report(id, ledger.term(), ledger.last(), reigns, applied);
    }

    /**
     * The best log has every commit, unless it is that of a copy which has only had elections of its own. Reports of different
     * ages can look the same, so those at odds are only asked for again.
     */
    private boolean discardIfBestLacksCommits() {
        Map<String, PeerMessage.Report> all = new TreeMap<>(reports);
        PeerMessage.Report own = ownReport(survey);
        all.put(env.self().name(), own);
        PeerMessage.Report best = Collections.max(all.values(), Comparator.comparing(PeerMessage.Report::last));
        if (all.values().stream().allMatch(best::holds)) {
            return false;
        }
        reports.forEach((member, report) -> {
            if (report.equals(best) || (own.equals(best) && !own.holds(report))) {
                doubted.add(member);
            }
        });
        reports.clear();
        return true;
    }

    private void concludeIfAnswered() {
        if (!awaited().isEmpty() || (!isAdmitted() && discardIfBestLacksCommits())) {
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
