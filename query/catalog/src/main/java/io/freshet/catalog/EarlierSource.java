package io.freshet.catalog;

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
