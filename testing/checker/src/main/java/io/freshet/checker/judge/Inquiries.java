package io.freshet.checker.judge;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Transactions whose ids are known, and what {@code pg_xact_status()} says of them, against the sources' logs. */
public final class Inquiries {
    public static final String IN_PROGRESS = "in progress";

    /** A transaction whose client has had its answer. */
    public record Inquiry(String xid, Ledger ledger, Attempt attempt) {
        public boolean isAcknowledged() {
            return attempt.outcome().join() instanceof Attempt.Acknowledged;
        }

        @Override
        public String toString() {
            return "transaction " + xid + ", " + attempt;
        }
    }

    /** A decided status, which the log must bear out. */
    private record Claim(String client, Inquiry inquiry, boolean isCommitted) {}

    private final Verdict verdict;
    private final Queue<Inquiry> undecided = new ConcurrentLinkedQueue<>();

    /** Claims that the log has yet to confirm. That a doubtful attempt was aborted is only known at the end. */
    private final Queue<Claim> claims = new ConcurrentLinkedQueue<>();

    Inquiries(Verdict verdict) {
        this.verdict = verdict;
    }

    public void open(Inquiry inquiry) {
        undecided.add(inquiry);
    }

    public List<Inquiry> undecided() {
        return List.copyOf(undecided);
    }

    public void told(String client, Inquiry inquiry, @Nullable String status) {
        verdict.note(client + " was told " + status + " of " + inquiry);
        boolean isPossible = switch (inquiry.attempt().outcome().join()) {
            case Attempt.Acknowledged _ -> "committed".equals(status);
            case Attempt.Refused _ -> "aborted".equals(status) || IN_PROGRESS.equals(status);
            case Attempt.Unknown _ ->
                status != null && List.of("committed", "aborted", IN_PROGRESS).contains(status);
        };
        verdict.check(Promise.XACT_STATUS, isPossible, () -> client + " was told " + status + " of " + inquiry);
        if (!isPossible || !IN_PROGRESS.equals(status)) {
            undecided.remove(inquiry);
        }
        if (isPossible
                && !IN_PROGRESS.equals(status)
                && inquiry.attempt().outcome().join() instanceof Attempt.Unknown) {
            claims.add(new Claim(client, inquiry, "committed".equals(status)));
        }
    }

    /** Judges the claims about attempts that the log has shown, and all the others if it has been read to its end. */
    void catchUp(boolean isLogRead) {
        for (Claim claim : List.copyOf(claims)) {
            boolean isLogged = claim.inquiry.ledger.hasLogged(claim.inquiry.attempt);
            if (isLogged || isLogRead) {
                claims.remove(claim);
                verdict.check(
                        Promise.XACT_STATUS,
                        isLogged == claim.isCommitted,
                        () -> "%s was told that %s, but the log %s it: %s"
                                .formatted(
                                        claim.client,
                                        claim.isCommitted ? "it committed" : "it was aborted",
                                        isLogged ? "has" : "lacks",
                                        claim.inquiry));
            }
        }
    }
}
