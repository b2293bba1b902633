package io.freshet.gateway.monitor;

import io.freshet.runtime.roll.Vitals;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The series of one scrape. Views and nodes come and go, so they are made afresh. An unknown value has no series. */
final class Scrape {
    private static final String PREFIX = "freshet.";

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    void gauge(String name, String help, Tags tags, @Nullable Number value) {
        if (value != null) {
            add(PREFIX + name, help, false, tags, value.doubleValue());
        }
    }

    void flag(String name, String help, Tags tags, boolean value) {
        gauge(name, help, tags, value ? 1 : 0);
    }

    void seconds(String name, String help, Tags tags, @Nullable Long millis) {
        gauge(name + ".seconds", help, tags, millis == null ? null : Double.valueOf(millis / 1000.0));
    }

    void counter(String name, String help, Tags tags, double value) {
        add(PREFIX + name, help, true, tags, value);
    }

    /** Another node's meter, with more tags. */
    void relay(Vitals.Meter meter, Tags more) {
        Tags tags = more;
        for (Map.Entry<String, String> tag : meter.tags().entrySet()) {
            tags = tags.and(tag.getKey(), tag.getValue());
        }
        add(meter.name(), meter.description(), meter.isCounter(), tags, meter.value());
    }

    String text() {
        return registry.scrape();
    }

    private void add(String name, String help, boolean isCounter, Tags tags, double value) {
        if (isCounter) {
            Counter.builder(name)
                    .description(help)
                    .tags(tags)
                    .register(registry)
                    .increment(value);
        } else {
            Gauge.builder(name, () -> value).description(help).tags(tags).register(registry);
        }
    }
}
