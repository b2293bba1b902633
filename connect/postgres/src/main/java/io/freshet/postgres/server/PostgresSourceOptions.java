package io.freshet.postgres.server;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.SourceOption;
import java.util.ArrayList;
import java.util.List;

/** What the options of a PostgreSQL source are. Its servers are the one that was named as the primary, then the standbys; a promotion changes their roles, not that list. */
public final class PostgresSourceOptions {
    public static final String KIND = "postgres";
    public static final String PRIMARY = "primary";
    public static final String STANDBY = "standby";
    public static final String PUBLICATION = "publication";
    public static final String UNLIMITED_SLOTS = "unlimited_slots";

    private static final SourceOption ACCEPTS_UNLIMITED_SLOTS = new SourceOption.Text(UNLIMITED_SLOTS, "accept");

    private PostgresSourceOptions() {}

    public static SourceDef define(long id, String name, List<ServerUrl> servers, String publication) {
        return on(
                new SourceDef(
                        id,
                        name,
                        KIND,
                        List.of(new SourceOption.Text(PUBLICATION, publication), ACCEPTS_UNLIMITED_SLOTS)),
                servers);
    }

    /** The source with other servers. */
    public static SourceDef on(SourceDef source, List<ServerUrl> servers) {
        List<SourceOption> options = new ArrayList<>();
        servers.forEach(server -> options.add(new SourceOption.Server(options.isEmpty() ? PRIMARY : STANDBY, server)));
        source.options().stream()
                .filter(option -> !(option instanceof SourceOption.Server))
                .forEach(options::add);
        return source.with(options);
    }

    /** Unless every server is known to limit the log that a slot keeps, the source can be stated again only by accepting that. */
    public static SourceDef withSlotsLimited(SourceDef source, boolean limited) {
        List<SourceOption> options = new ArrayList<>(source.options());
        options.remove(ACCEPTS_UNLIMITED_SLOTS);
        if (!limited) {
            options.add(ACCEPTS_UNLIMITED_SLOTS);
        }
        return source.with(options);
    }

    public static String publicationOf(SourceDef source) {
        return source.text(PUBLICATION).orElseThrow();
    }
}
