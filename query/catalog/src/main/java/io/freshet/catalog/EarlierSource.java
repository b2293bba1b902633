package io.freshet.catalog;

import io.freshet.core.Check;
import io.freshet.core.codec.EarlierForm;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link SourceDef} up to cluster version 6, when all were of PostgreSQL. The first server is the primary, and the others are standbys. None had to limit its slots. */
record EarlierSource(
        long id,
        String name,
        List<ServerUrl> servers,
        String publication,
        long describedAt,
        long resyncs,
        @Nullable Boolean held)
        implements EarlierForm<SourceDef> {
    EarlierSource(SourceDef source) {
        this(
                source.id(),
                source.name(),
                source.servers(),
                source.text("publication").orElseThrow(),
                source.describedAt(),
                source.resyncs(),
                source.held() ? true : null);
        Check.that(converted().equals(source), "source %s has another kind, or other options", name);
    }

    @Override
    public SourceDef converted() {
        List<SourceOption> options = new ArrayList<>();
        servers.forEach(
                server -> options.add(new SourceOption.Server(options.isEmpty() ? "primary" : "standby", server)));
        options.add(new SourceOption.Text("publication", publication));
        options.add(new SourceOption.Text("unlimited_slots", "accept"));
        return new SourceDef(id, name, "postgres", options, describedAt, resyncs, held != null);
    }
}
