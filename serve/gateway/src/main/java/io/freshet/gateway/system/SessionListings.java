package io.freshet.gateway.system;

import io.freshet.core.SqlException;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.Identifiers;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.SessionZones;
import io.freshet.expr.value.TimeZones;
import io.freshet.expr.value.Times;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.settings.Setting;
import io.freshet.gateway.settings.Settings;
import io.freshet.pgcatalog.Sheet;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The relations of {@code pg_catalog} that depend on the session or on the time. */
final class SessionListings {
    private static final Map<String, BiConsumer<Caller, Sheet>> LISTINGS = Map.of(
            "pg_settings",
            SessionListings::settings,
            "pg_prepared_statements",
            (caller, sheet) -> caller.own().listPreparedStatements(sheet),
            "pg_cursors",
            (caller, sheet) -> caller.own().listCursors(sheet));

    static final SystemRelation KEYWORDS = SystemRelation.of("pg_catalog.pg_get_keywords", _ -> Identifiers.keywords())
            .column("word", SqlType.TEXT, word -> word)
            .column("catcode", SqlType.CHAR, Identifiers::classOf)
            .column("barelabel", SqlType.BOOLEAN, _ -> false)
            .column("catdesc", SqlType.TEXT, _ -> "reserved")
            .column("baredesc", SqlType.TEXT, _ -> null)
            .build();

    private SessionListings() {}

    static Optional<CompletableFuture<List<RowBatch>>> rows(Caller caller, Job job, String relation) {
        if (relation.equals("pg_timezone_names")) {
            long now = caller.transaction().get().nowMicros();
            return Optional.of(job.offload(() -> zones(now)));
        }
        return Activities.rows(caller, job, relation)
                .or(() -> Optional.ofNullable(LISTINGS.get(relation)).map(listing -> {
                    Sheet sheet = new Sheet(relation);
                    listing.accept(caller, sheet);
                    return CompletableFuture.completedFuture(sheet.finish());
                }));
    }

    private static void settings(Caller caller, Sheet sheet) {
        Settings settings = caller.settings();
        for (Setting setting : Setting.values()) {
            String value = settings.get(setting);
            boolean isTimeout = setting.sqlName().endsWith("_timeout");
            sheet.row()
                    .set("name", setting.sqlName())
                    .set("setting", isTimeout ? Long.toString(settings.millis(setting)) : value)
                    .set("unit", isTimeout ? "ms" : null)
                    .setEach("", "category", "short_desc")
                    .set("context", setting.isFixed() ? "internal" : "user")
                    .set(
                            "vartype",
                            setting.initial().matches("on|off")
                                    ? "bool"
                                    : setting.initial().matches("\\d+") ? "integer" : "string")
                    .set("source", settings.isChosen(setting) ? "session" : "default")
                    .set("boot_val", setting.initial())
                    .set("reset_val", settings.resetValue(setting))
                    .set("pending_restart", false);
        }
    }

    private static List<RowBatch> zones(long unixMicros) {
        Sheet sheet = new Sheet("pg_timezone_names");
        long now = Times.UNIX_EPOCH + unixMicros;
        for (String name : SessionZones.regions()) {
            ZoneId zone = SessionZones.named(name);
            sheet.row()
                    .set("name", name)
                    .set("abbrev", abbreviation(name, now))
                    .set(
                            "utc_offset",
                            Interval.of(0, 0, TimeZones.offsetAtInstant(zone, now))
                                    .toDatum())
                    .set("is_dst", zone.getRules().isDaylightSavings(Instant.ofEpochMilli(unixMicros / 1000)));
        }
        return sheet.finish();
    }

    /** Null where Freshet's rules and PostgreSQL's may differ on it. */
    private static @Nullable String abbreviation(String zone, long now) {
        try {
            return SessionZones.abbreviation(zone, now);
        } catch (SqlException _) {
            return null;
        }
    }
}
