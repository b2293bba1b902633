package io.freshet.capture.log;

import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Connector;
import io.freshet.connect.api.ProbeReadings;
import io.freshet.connect.api.ReusedPositions;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What fills the log during one leadership, through its {@link Intake}. It is called on the group's loop. */
public interface Feeder {
    /** As {@link Connector.Link#probe}. A verdict waits until {@link Intake#witnessed} is called with this ticket. */
    ProbeReadings probe(long ticket, byte[] readings);

    /** As {@link Connector.Link#checkHistory}, but it answers on the loop. */
    void checkHistory(Consumer<@Nullable ReusedPositions> answer);

    /** As {@link Connector.Link#checkAwaited}, but it answers on the loop. */
    void checkAwaited(Consumer<Boolean> answer);

    /** Stops, and gives the feeder for the source as it is now defined. */
    Feeder redefine(SourceDef latest);

    /** Whether it writes nothing, so that a restore may. */
    default boolean isHeld() {
        return false;
    }

    /** The leadership has ended. */
    void stop();
}
