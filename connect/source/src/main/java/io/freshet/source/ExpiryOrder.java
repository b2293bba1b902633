package io.freshet.source;

import io.freshet.catalog.ExpiryRule;
import java.util.List;

/**
 * Tells a source which rows have expired. It replaces any earlier one, and may be lost or late.
 *
 * @param rules all of the source's, as the catalog had them
 * @param unixMicros the cluster's time, which no single machine's clock can put forward
 */
public record ExpiryOrder(List<ExpiryRule> rules, long unixMicros) {}
