package io.freshet.consensus.member;

import io.freshet.consensus.storage.CheckpointLog.Manifest;
import io.freshet.consensus.storage.FilePart;
import io.freshet.consensus.storage.LogEntry;
import io.freshet.core.codec.Tag;
import io.freshet.runtime.net.Protocol;
import java.util.List;

/** The calls by which a member that is far behind reads what is committed from another's disk. */
final class Transfer {
    static final Protocol<Request, Reply> PROTOCOL = Protocol.of("consensus-transfer", 1, Request.class, Reply.class);

    private Transfer() {}

    sealed interface Request {}

    /** Asks for the committed entries after this index. */
    @Tag(1)
    record EntriesAfter(long index) implements Request {}

    /** Asks for pieces of a checkpoint, from this one on. */
    @Tag(2)
    record PiecesFrom(Manifest checkpoint, long piece) implements Request {}

    /** Asks for part of a file of a checkpoint. */
    @Tag(3)
    record FileOf(Manifest checkpoint, FilePart part) implements Request {}

    /** Says that a checkpoint's files arrived damaged. It is always refused, once the sender has checked its own. */
    @Tag(4)
    record Damaged(Manifest checkpoint) implements Request {}

    sealed interface Reply {}

    /** The part of a file that was asked for. */
    @Tag(1)
    record FileBytes(byte[] bytes) implements Reply {}

    /** The next entries, and how far the sender's committed ones reach. */
    @Tag(2)
    record Entries(List<LogEntry> entries, long committed) implements Reply {}

    /** The entries are gone, and this checkpoint covers them. */
    @Tag(3)
    record UseCheckpoint(Manifest checkpoint) implements Reply {}

    /** The next pieces. */
    @Tag(4)
    record Pieces(Manifest checkpoint, long first, List<byte[]> pieces) implements Reply {}
}
