package io.freshet.store.protocol;

import io.freshet.runtime.net.Protocol;
import java.util.List;

/** A publisher copies each piece to every voter's memory, so that the log needs to carry only its record. */
public final class Beside {
    public static final Protocol<Command.Apply, Held> PROTOCOL =
            Protocol.of("store.beside", 1, Command.Apply.class, Held.class);

    private Beside() {}

    public record Held() {}

    /** The piece without its rows. */
    public static Command.Apply recordOf(Command.Apply piece) {
        return new Command.Apply(
                piece.token(), piece.from(), piece.to(), piece.replace(), piece.index(), piece.count(), List.of());
    }
}
