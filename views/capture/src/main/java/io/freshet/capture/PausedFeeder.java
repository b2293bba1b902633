package io.freshet.capture;

import io.freshet.capture.log.Feeder;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.ProbeReadings;
import io.freshet.connect.api.ReusedPositions;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Leaves a log alone while a restore loads it. */
record PausedFeeder(Function<SourceDef, Feeder> successors) implements Feeder {
    @Override
    public boolean isHeld() {
        return true;
    }

    @Override
    public ProbeReadings probe(long ticket, byte[] readings) {
        return _ -> new ProbeReadings.Finding.Nowhere();
    }

    @Override
    public void checkHistory(Consumer<@Nullable ReusedPositions> answer) {
        answer.accept(null);
    }

    @Override
    public void checkAwaited(Consumer<Boolean> answer) {
        answer.accept(false);
    }

    @Override
    public Feeder redefine(SourceDef latest) {
        return successors.apply(latest);
    }

    @Override
    public void stop() {}
}
