package io.freshet.capture.log;

import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.ReusedPositions;
import io.freshet.connect.api.SourceStatus;
import io.freshet.consensus.client.LeaderLink;
import io.freshet.core.codec.Replaces;
import io.freshet.core.codec.Tag;
import io.freshet.runtime.Env;
import io.freshet.runtime.ForwardingEnv;
import io.freshet.runtime.net.Protocol;
import io.freshet.source.BigTransaction;
import io.freshet.source.ExpiryOrder;
import io.freshet.source.SourceProbe;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Between a controller or gateway and the leader of a followed source's log. */
public final class CaptureProtocol {
    private static final Protocol<Request, Reply> PROTOCOL = Protocol.of("capture", 1, Request.class, Reply.class);

    private CaptureProtocol() {}

    /** The protocol as the source's voters serve it. */
    static Protocol<Request, Reply> served() {
        return PROTOCOL;
    }

    /** Keeps a session with the source's leader. */
    static LeaderLink<Request, Reply> connect(Env env, SourceDef source, LeaderLink.Listener<Reply> listener) {
        return new LeaderLink<>(
                ForwardingEnv.withInstances(env, _ -> instanceOf(source)),
                env.config().sourceVoters(source.name()),
                PROTOCOL,
                listener);
    }

    /** What tells this source's protocols, and its files, from those of the others on the same nodes. */
    public static String instanceOf(SourceDef source) {
        return HexFormat.of().toHexDigits(source.id());
    }

    public sealed interface Request {}

    /** Asks for a verdict on an attempt. Only the source's connector can read the readings. */
    @Tag(1)
    @Replaces(value = EarlierReadings.class, since = 7)
    @SuppressWarnings("ArrayRecordComponent") // None is compared.
    public record Judge(long id, byte[] readings) implements Request {}

    /** Asks for {@link BigTransactions}, for the rest of the session. */
    @Tag(150)
    record WatchBigTransactions() implements Request {}

    @Tag(2)
    record Summarize(long id) implements Request {}

    /** Asks which positions have been given up, by what the servers say after this was sent. It may go unanswered. */
    @Tag(3)
    record CheckHistory(long id) implements Request {}

    /** Asks where the log stands. Any leader's answer will do, since what it has applied is committed. */
    @Tag(200)
    record ReadCursor(long id) implements Request {}

    /** Asks for the next piece of the session's image, which the first such request takes. */
    @Tag(201)
    record Save() implements Request {}

    /** It is answered only while the source is on hold. */
    @Tag(202)
    record Load(SavedLog piece) implements Request {}

    @Tag(203)
    record Expire(ExpiryOrder order) implements Request {}

    public sealed interface Reply {}

    @Tag(1)
    record Judged(long id, SourceProbe.Verdict verdict) implements Reply {}

    @Tag(150)
    record BigTransactions(List<BigTransaction> open) implements Reply {}

    @Tag(2)
    record Summarized(long id, SourceProbe.Summary summary) implements Reply {}

    /** Sent first in each session, and whenever it changes. */
    @Tag(3)
    record Reported(SourceStatus status) implements Reply {}

    @Tag(4)
    record HistoryChecked(long id, @Nullable ReusedPositions reused) implements Reply {}

    @Tag(200)
    record CursorRead(long id, long head, @Nullable Cursor cursor) implements Reply {}

    @Tag(201)
    record Saved(SavedLog piece) implements Reply {}

    @Tag(202)
    record Loaded() implements Reply {}
}
