package io.freshet.consensus.member;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.raft.RaftMessage;
import io.freshet.consensus.storage.LogEntry;
import io.freshet.consensus.storage.LogPosition;
import io.freshet.consensus.storage.RaftLog;
import io.freshet.consensus.storage.Reigns;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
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
 * <p>In a group of five, the reports of a majority of the group will do after a while, if none of those is known to have lost its own disk.
 * Whatever this member helped to commit or elect, one of them did too. That leaves majorities that the silent member is still gathering, so
 * the others put it in {@link Quarantine} before they report.
 *
 * <p>A copy of a whole cluster has the same history as its original, and then commits other things. A report from a member
 * whose commits have parted from this one's doesn't count, so neither is admitted on the other's word.
 */
final class Rejoin {
    /** How many beats a member that could be done without is waited for. */
    private static final int PATIENCE = 10;

    private final Env env;
    private final RaftLog ledger;
    private final Applier<?> applier;
    private final Peers peers;
    private final Roster roster;
    private final OwnFolder folder;
    private final Quarantine quarantine;
    private final Set<String> doubted = new HashSet<>();
    private final Set<String> diverged = new HashSet<>();
    private final Map<String, PeerMessage.Report> reports = new HashMap<>();
    private final Set<String> excused = new HashSet<>();
    private long survey;
    private @Nullable LogPosition bar;
    private int beatsWithMajority;

    /** Those that surveys don't wait for. */
    private List<String> passedOver = List.of();

    /** Whether the others have yet to confirm their quarantine. */
    private boolean announces;

    Rejoin(Env env, Recovery parts, OwnFolder folder, Roster roster, Peers peers, Quarantine quarantine) {
        this.env = env;
        this.ledger = parts.ledger();
        this.applier = parts.applier();
        this.folder = folder;
        this.roster = roster;
        this.quarantine = quarantine;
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
            passOverSilent();
            PeerMessage request = new PeerMessage.Survey(survey, announces ? passedOver : null);
            awaited().stream().filter(roster::counts).forEach(name -> peers.ask(name, request));
        }
    }

    private void passOverSilent() {
        beatsWithMajority = hasCompleteMajority() ? beatsWithMajority + 1 : 0;
        if (beatsWithMajority > PATIENCE && !passedOver.containsAll(awaited())) {
            passedOver = awaited();
            announces = true;
            quarantine.add(passedOver);
            beginSurvey();
        }
    }

    private boolean hasCompleteMajority() {
        return roster.isMajority(reports.values().stream()
                .filter(report -> report.standing() != null && report.standing().isComplete())
                .count());
    }

    private void beginSurvey() {
        reports.clear();
        beatsWithMajority = 0;
        survey = env.random().nextLong();
    }

    void answer(String member, PeerMessage.Survey request) {
        if (request.without() != null) {
            quarantine.add(request.without());
        }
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
            if (roster.isMajority(diverged.size())) {
                folder.disown();
            }
        } else {
            diverged.remove(member);
            reports.put(member, report);
            if (!isAdmitted() && report.standing() != null) {
                // This disk may have forgotten them.
                quarantine.add(report.standing().quarantined());
            }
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
        PeerMessage.Standing standing = roster.voters().size() > ClusterConfig.USUAL_VOTERS
                ? new PeerMessage.Standing(!folder.isIncomplete(), quarantine.members())
                : null;
        return new PeerMessage.Report(id, ledger.term(), ledger.last(), reigns, applied, standing);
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
        boolean isAnswered = awaited().isEmpty() || (passedOver.containsAll(awaited()) && hasCompleteMajority());
        if (!isAnswered || (!isAdmitted() && discardIfBestLacksCommits())) {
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
        announces = false;
        beginSurvey();
    }

    private void spendVote() {
        int term = reports.values().stream().mapToInt(PeerMessage.Report::term).reduce(ledger.term(), Math::max);
        if (term > ledger.term() || ledger.vote() == null) {
            ledger.setBallot(term, env.self().name());
        }
    }
}
