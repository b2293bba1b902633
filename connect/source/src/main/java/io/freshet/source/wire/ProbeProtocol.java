package io.freshet.source.wire;

import io.freshet.consensus.Bookmark;
import io.freshet.core.SqlError;
import io.freshet.core.codec.Tag;
import io.freshet.plan.TableDef;
import io.freshet.runtime.net.Protocol;
import io.freshet.source.BigTransaction;
import io.freshet.source.ExpiryOrder;
import io.freshet.source.SourceProbe;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Between a probe and the primary. An attempt lives within one session, and so within one leadership. */
public final class ProbeProtocol {
    public static final Protocol<Request, Reply> PROTOCOL = Protocol.of("source-probe", 1, Request.class, Reply.class);

    private ProbeProtocol() {}

    /** What a probe sends. */
    public sealed interface Request {}

    /** Round one. */
    @Tag(1)
    public record Hold(long id, long nanos) implements Request {}

    /** Round two. */
    @Tag(2)
    public record Confirm(long id, long position) implements Request {}

    /** Ends a hold without a round two. */
    @Tag(3)
    public record Release(long id) implements Request {}

    @Tag(4)
    public record Summarize(long id) implements Request {}

    /** The catalog has dropped this table. */
    @Tag(5)
    public record Free(long tableId) implements Request {}

    /** Comes first in the controller's sessions. A primary whose log doesn't lead through the bookmark answers nobody. */
    @Tag(6)
    public record Recall(@Nullable Bookmark bookmark) implements Request {}

    /** An operator's order to go on without the commits that gateways have seen and the log lacks. */
    @Tag(7)
    public record AcceptLoss() implements Request {}

    /** The catalog has this definition. */
    @Tag(20)
    public record Announce(TableDef table) implements Request {}

    /** Asks for {@link BigTransactions}, for the rest of the session. */
    @Tag(150)
    public record WatchBigTransactions() implements Request {}

    @Tag(151)
    public record DeferSeal(BigTransaction.Id id) implements Request {}

    @Tag(152)
    public record ReleaseSeal(BigTransaction.Id id) implements Request {}

    @Tag(200)
    public record Expire(ExpiryOrder order) implements Request {}
    /** Asks for {@link Acknowledged}, for the rest of the session. */
    @Tag(230)
    public record WatchHead() implements Request {}

    /** What the primary sends. */
    public sealed interface Reply {}

    @Tag(1)
    public record Held(long id, long position, Bookmark bookmark) implements Reply {}

    /** The primary has begun to acknowledge this position. It is as good a reading as {@link Held}, but for the hold. */
    @Tag(230)
    public record Acknowledged(long position, Bookmark bookmark) implements Reply {}

    @Tag(2)
    public record Verdict(long id, boolean stillTheHead) implements Reply {}

    @Tag(3)
    public record Summarized(long id, SourceProbe.Summary summary) implements Reply {}

    @Tag(4)
    public record Freed(long tableId) implements Reply {}

    /** Only a primary that its quorum has confirmed says that its log does not continue. */
    @Tag(5)
    public record Recalled(@Nullable Bookmark bookmark, boolean continues) implements Reply {}

    /**
     * Answers {@link AcceptLoss}, once that is committed.
     *
     * @param wasAny whether the source had stopped for such commits
     * @param refusal why it still takes no requests, if it doesn't
     */
    @Tag(6)
    public record LossAccepted(boolean wasAny, @Nullable SqlError refusal) implements Reply {}

    /** Nobody has told the source what became of the DDL that fenced this table. */
    @Tag(20)
    public record FenceOverdue(TableDef table) implements Reply {}

    @Tag(150)
    public record BigTransactions(List<BigTransaction> open) implements Reply {}
}
