package io.freshet.postgres.server;

import io.freshet.postgres.server.CatalogRows.Entry;
import io.freshet.postgres.server.CatalogRows.Header;
import io.freshet.postgres.server.CatalogRows.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which of a database's tables a publication has, and under whose name each partition's changes come. */
final class Families {
    /**
     * Marks both sides of a concurrent detachment that has yet to end, if changes come under the root's name. The server may go on
     * sending the partition's under that name until then, so the stream accounts for the rows of neither.
     */
    static final String DETACHING = "detaching";

    private static final Pattern ENTRY = Pattern.compile(",(\\d+ \\d+)");

    private final Header header;
    private final Map<Long, Node> nodes = new LinkedHashMap<>();
    private final Map<Long, List<Node>> children = new HashMap<>();
    private final Set<Long> detachingRoots;

    Families(Header header, List<Node> all) {
        this.header = header;
        for (Node node : all) {
            nodes.put(node.oid(), node);
            node.parents()
                    .forEach(parent -> children.computeIfAbsent(parent, _ -> new ArrayList<>())
                            .add(node));
        }
        this.detachingRoots = all.stream()
                .filter(node -> DETACHING.equals(node.attachment()))
                .map(node -> ancestry(node).getLast().oid())
                .collect(Collectors.toSet());
    }

    /** The tables to follow. Partitions that are published one by one make up their parent, if they are all there. */
    List<Node> tables() {
        return nodes.values().stream()
                .filter(node -> !node.isPartition())
                .flatMap(this::tablesIn)
                .toList();
    }

    /** A table, and its partitions at any depth. */
    Stream<Node> tree(Node table) {
        return Stream.concat(Stream.of(table), partitionsOf(table).flatMap(this::tree));
    }

    List<Node> leavesOf(Node table) {
        return tree(table).filter(node -> !node.isPartitioned()).toList();
    }

    /** A partition and those that it is part of, the outermost last. */
    List<Node> ancestry(Node node) {
        List<Node> ancestry = new ArrayList<>(List.of(node));
        Node parent = node.isPartition() && !node.parents().isEmpty()
                ? nodes.get(node.parents().getFirst())
                : null;
        if (parent != null) {
            ancestry.addAll(ancestry(parent));
        }
        return ancestry;
    }

    List<Node> heirsOf(Node table) {
        return table.isPartitioned() ? List.of() : children.getOrDefault(table.oid(), List.of());
    }

    Node senderOf(Node leaf) {
        return header.viaRoot()
                ? ancestry(leaf).reversed().stream()
                        .filter(this::isNamed)
                        .findFirst()
                        .orElse(leaf)
                : leaf;
    }

    /** The entry whose column list and row filter hold for a sender. A published schema overrides them. */
    @Nullable
    Entry entryOf(Node sender) {
        return sender.inSchema() == null ? sender.entry() : null;
    }

    String stampOf(Node leaf) {
        List<Node> ancestry = ancestry(leaf);
        return ancestry.stream()
                .map(node -> node.attachment() + "," + node.inSchema() + ","
                        + (node.entry() == null
                                ? null
                                : node.entry().oid() + " " + node.entry().stamp()))
                .collect(Collectors.joining(
                        "/", detachingRoots.contains(ancestry.getLast().oid()) ? DETACHING + "/" : "", ""));
    }

    /** The publication's entries within a leaf's stamp, each as its oid and the transaction that wrote it. */
    static Set<String> entriesIn(String stamp) {
        return ENTRY.matcher(stamp).results().map(found -> found.group(1)).collect(Collectors.toSet());
    }

    static boolean isListedAlone(String stamp) {
        return stamp.matches("null,null" + ENTRY.pattern());
    }

    private Stream<Node> tablesIn(Node node) {
        List<Node> leaves = leavesOf(node);
        // The changes of the partitions that are published may all come under this one's name.
        boolean whole = isListed(node)
                || (header.viaRoot() && isNamed(node) && leaves.stream().anyMatch(this::isPublished))
                || (!leaves.isEmpty() && leaves.stream().allMatch(this::isPublished));
        return whole ? Stream.of(node) : partitionsOf(node).flatMap(this::tablesIn);
    }

    private Stream<Node> partitionsOf(Node table) {
        return table.isPartitioned() ? children.getOrDefault(table.oid(), List.of()).stream() : Stream.empty();
    }

    private boolean isPublished(Node leaf) {
        return ancestry(leaf).stream().anyMatch(node -> isListed(node) || (isNamed(node) && leaf.logged()));
    }

    private boolean isListed(Node node) {
        return node.logged() && isNamed(node);
    }

    /**
     * Whether the publication takes it in, or would if it were logged. Before version 18 a partitioned table may be unlogged,
     * and still stand for partitions that are not. In a publication of all tables, an entry is an exception.
     */
    private boolean isNamed(Node node) {
        return !node.kind().equals("f")
                && (header.allTables()
                        ? ancestry(node).getLast().entry() == null
                        : node.entry() != null || node.inSchema() != null);
    }
}
