package io.freshet.controller.protocol;

import io.freshet.catalog.CatalogChange;
import io.freshet.consensus.client.LeaderWriter;
import io.freshet.consensus.write.Stamp;
import io.freshet.consensus.write.TransactionId;
import io.freshet.core.SqlError;
import io.freshet.core.codec.Tag;
import io.freshet.runtime.net.Protocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Between a writer of the catalog and the controller's leader. */
public final class CatalogWrites {
    public static final Protocol<Change, Reply> PROTOCOL =
            Protocol.of("controller/writes", 2, Change.class, Reply.class);

    /** The most that the changes of one transaction may take, encoded. */
    public static final int MAX_CHANGE_BYTES = 48 << 20;

    private CatalogWrites() {}

    /**
     * Applies all the changes or none.
     *
     * @param known the id that the client knows the transaction by, if it has asked for one
     * @param restored true if they come from a backup, whose cluster had accepted them, so that no rule or limit refuses them now
     */
    public record Change(
            Stamp stamp,
            List<CatalogChange> changes,
            @Nullable TransactionId known,
            @Nullable Boolean restored) {
        /** Only asks whether this request has been applied. */
        public Change inquiry() {
            return new Change(
                    new Stamp(stamp.id(), stamp.answeredBelow(), Stamp.Attempt.INQUIRY), changes, known, restored);
        }
    }

    public sealed interface Reply extends LeaderWriter.Reply {}

    /**
     * The catalog has had the changes since this version.
     *
     * @param unreached if they take rights away, the gateways that may still go by the old ones
     */
    @Tag(1)
    public record Changed(long id, long version, List<String> unreached) implements Reply {
        public Changed(long id, long version) {
            this(id, version, List.of());
        }
    }

    @Tag(2)
    public record Refused(long id, SqlError error) implements Reply {}

    /** The change was taken back in time, or came without its writer's lease. */
    @Tag(3)
    public record NotCommitted(long id) implements Reply {
        @Override
        public Kind kind() {
            return Kind.NOT_COMMITTED;
        }
    }
}
