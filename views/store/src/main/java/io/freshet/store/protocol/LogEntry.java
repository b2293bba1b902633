package io.freshet.store.protocol;

import io.freshet.core.Check;
import io.freshet.core.codec.Codec;

/** A command as the shard's log stores it. */
public record LogEntry(int format, Command command) {
    private static final int FORMAT = 2;
    private static final Codec<LogEntry> CODEC = Codec.of(LogEntry.class);

    public static byte[] encode(Command command) {
        return CODEC.encode(new LogEntry(FORMAT, command));
    }

    public static Command decode(byte[] bytes) {
        LogEntry entry = CODEC.decode(bytes);
        Check.that(entry.format == FORMAT, "an entry of the store's log has unknown format %d", entry.format);
        return entry.command;
    }
}
