package io.freshet.controller.protocol;

import io.freshet.core.Moment;
import org.jspecify.annotations.Nullable;

/**
 * What the holder of a sink's lease says of it.
 *
 * @param token rises with each lease. The target refuses a holder once it has seen a higher one.
 * @param moment the latest that the target is known to show, or null
 * @param waitingFor what holds the sink itself up, or null
 * @param isCutOff whether the holder has long been unable to claim the target, so that another might do better
 */
public record SinkStatus(
        long sink,
        long token,
        String holder,
        @Nullable Moment moment,
        @Nullable String waitingFor,
        boolean isCutOff) {}
