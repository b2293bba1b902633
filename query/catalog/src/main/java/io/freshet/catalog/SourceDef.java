package io.freshet.catalog;

import io.freshet.core.Frontier;
import io.freshet.core.codec.Replaces;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Another system that is followed as a source.
 *
 * @param id a random 63-bit number that tells this source from any earlier one of the same name
 * @param kind names its connector, as the word after {@code FROM} does
 * @param options only its connector knows what they mean. Stated in this order, they define the source again.
 * @param describedAt how far the upstream had come when its tables were first put in the catalog
 * @param resyncs how often an operator has asked for a new snapshot
 * @param held whether a restore is still defining its views, which a snapshot of altered tables would outdate
 */
@Replaces(value = EarlierSource.class, since = 7)
public record SourceDef(
        long id, String name, String kind, List<SourceOption> options, long describedAt, long resyncs, boolean held) {
    private static final Set<String> RESERVED = Set.of(
            Frontier.TIME, "public", "freshet", "information_schema", "controller", "capture", "worker", "gateway");

    public SourceDef {
        options = List.copyOf(options);
    }

    public SourceDef(long id, String name, String kind, List<SourceOption> options) {
        this(id, name, kind, options, 0, 0, false);
    }

    /** Those that its options name, in their order. */
    public List<ServerUrl> servers() {
        return options.stream()
                .flatMap(option ->
                        option instanceof SourceOption.Server server ? Stream.of(server.url()) : Stream.empty())
                .toList();
    }

    /** The value of the first text option with this name. */
    public Optional<String> text(String option) {
        return options.stream()
                .flatMap(each ->
                        each instanceof SourceOption.Text text && text.name().equals(option)
                                ? Stream.of(text.value())
                                : Stream.empty())
                .findFirst();
    }

    /** This source, which the capture nodes leave alone until it is altered. */
    public SourceDef paused() {
        return new SourceDef(id, name, kind, options, describedAt, resyncs, true);
    }

    public SourceDef resynced() {
        return new SourceDef(id, name, kind, options, 0, resyncs + 1, false);
    }

    public SourceDef describedAt(long position) {
        return new SourceDef(id, name, kind, options, position, resyncs, held);
    }

    public SourceDef with(List<SourceOption> others) {
        return new SourceDef(id, name, kind, others, describedAt, resyncs, false);
    }

    /** Why no source, built-in or not, may have this name; or null if one may. */
    public static @Nullable String objectionTo(String name) {
        if (!name.matches("[a-z][a-z0-9_]{0,62}")) {
            return "'" + name
                    + "' can't name a source: use up to 63 lower-case letters, digits and '_', a letter first";
        }
        // A frontier's entry for now(), the schemas that exist already, and names that other nodes have.
        return RESERVED.contains(name) || name.startsWith("pg_")
                ? "'" + name + "' can't name a source: the name is reserved"
                : null;
    }
}
