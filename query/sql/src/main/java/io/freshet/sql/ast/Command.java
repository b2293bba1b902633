package io.freshet.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement about the session, which needs no catalog. */
public sealed interface Command extends Statement {
    /** The tag is {@code BEGIN} or {@code START TRANSACTION}. */
    record Begin(String tag, TransactionModes modes) implements Command {}

    record Commit(boolean chain) implements Command {}

    record Rollback(boolean chain) implements Command {}

    record Savepoint(String name) implements Command {}

    record Release(String savepoint) implements Command {}

    record RollbackTo(String savepoint) implements Command {}

    /** The text is that of the statement to prepare. */
    record Prepare(String name, List<TypeName> types, String text) implements Command {}

    /** Each argument is the text of one whole expression. */
    record Execute(String name, List<String> arguments) implements Command {}

    /** SET TRANSACTION, or for the session SET SESSION CHARACTERISTICS AS TRANSACTION. */
    record SetTransaction(boolean session, TransactionModes modes) implements Command {}

    /**
     * The modes that were written; null where none was.
     *
     * @param isolation in lower case, such as {@code read committed}
     */
    record TransactionModes(
            @Nullable String isolation, @Nullable Boolean readOnly) {}

    /**
     * SET, with special forms such as SET TIME ZONE under their settings' names.
     *
     * @param name in lower case
     * @param value a list's items are joined by a comma and a space; null for DEFAULT
     */
    record SetSetting(String name, @Nullable String value, boolean local) implements Command {}

    /** The name is null for ALL. */
    record Reset(@Nullable String name) implements Command {}

    /** The name is null for ALL. */
    record Show(@Nullable String name) implements Command {}

    /**
     * FETCH, or MOVE, forward.
     *
     * @param count {@link #ALL} for every row
     */
    record Fetch(String cursor, long count, boolean move) implements Command {
        public static final long ALL = Long.MAX_VALUE;
    }

    /** The cursor is null for ALL. */
    record Close(@Nullable String cursor) implements Command {}

    /** Discards {@code all}, {@code plans}, {@code sequences} or {@code temp}. */
    record Discard(String what) implements Command {}

    /** LOCK in ACCESS SHARE mode. */
    record Lock(List<Name> relations) implements Command {}

    /** No session listens, but pools send it when they take a connection back. */
    record Unlisten() implements Command {}

    /** The name is null for ALL. */
    record Deallocate(@Nullable String name) implements Command {}
}
