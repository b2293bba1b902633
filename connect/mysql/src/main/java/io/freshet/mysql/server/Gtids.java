package io.freshet.mysql.server;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A set of transactions. It never changes, and never closes a gap. */
public final class Gtids {
    public static final Gtids NONE = new Gtids(new TreeMap<>());

    private static final Pattern UUID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
    private static final Pattern TAG = Pattern.compile("[a-z_][a-z0-9_]{0,31}");

    /** In {@code gtid_owned} each number has its thread's behind it. */
    private static final Pattern RANGE = Pattern.compile("([1-9][0-9]{0,18})(?:-([0-9]{1,19}))?(?:#[0-9]+)?");

    /** That variable also has no comma between one thread's number and the next UUID. */
    private static final Pattern BETWEEN_SERVERS = Pattern.compile(",|(?<=#[0-9]{1,20})(?=" + UUID + ")");

    private interface Rule {
        boolean keeps(boolean inOwn, boolean inOther);
    }

    /** For each series, by turns a number that is in the set and the next that is not. */
    private final SortedMap<String, long[]> edges;

    private Gtids(SortedMap<String, long[]> edges) {
        this.edges = edges;
    }

    public static Gtids of(Gtid one) {
        return of(one.series(), one.number(), one.number());
    }

    /**
     * Reads MySQL's notation.
     *
     * @throws IllegalArgumentException if it is no such set
     */
    public static Gtids parse(String text) {
        Gtids all = NONE;
        for (String entry : text.isBlank() ? new String[0] : BETWEEN_SERVERS.split(text.toLowerCase(Locale.ROOT), -1)) {
            String[] parts = entry.strip().split(":", -1);
            String series = parts[0];
            boolean whole = false;
            for (int i = 1; i < parts.length; i++) {
                Matcher range = RANGE.matcher(parts[i]);
                whole = range.matches();
                if (whole) {
                    long first = Long.parseLong(range.group(1));
                    all = all.union(of(series, first, range.group(2) == null ? first : Long.parseLong(range.group(2))));
                } else {
                    require(TAG.matcher(parts[i]).matches());
                    series = parts[0] + ":" + parts[i];
                }
            }
            require(whole && UUID.matcher(parts[0]).matches());
        }
        return all;
    }

    public boolean isEmpty() {
        return edges.isEmpty();
    }

    public long size() {
        long size = 0;
        for (long[] own : edges.values()) {
            for (int i = 0; i < own.length; i += 2) {
                size += own[i + 1] - own[i];
            }
        }
        return size;
    }

    public boolean has(Gtid one) {
        int found = Arrays.binarySearch(edgesOf(one.series()), one.number());
        return (found >= 0 ? found + 1 : -found - 1) % 2 == 1;
    }

    public boolean covers(Gtids other) {
        return other.minus(this).isEmpty();
    }

    public Gtids union(Gtids other) {
        return combine(other, (own, others) -> own || others);
    }

    public Gtids minus(Gtids other) {
        return combine(other, (own, others) -> own && !others);
    }

    /** Those that a server first committed. */
    public Gtids from(String uuid) {
        return new Gtids(new TreeMap<>(edges.subMap(uuid, uuid + ";")));
    }

    /** The highest of each series. */
    public Gtids highest() {
        SortedMap<String, long[]> highest = new TreeMap<>(edges);
        highest.replaceAll((_, own) -> new long[] {own[own.length - 1] - 1, own[own.length - 1]});
        return new Gtids(highest);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Gtids that && covers(that) && that.covers(this);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(size());
    }

    @Override
    public String toString() {
        StringJoiner all = new StringJoiner(",");
        edges.forEach((series, own) -> {
            StringBuilder entry = new StringBuilder(series);
            for (int i = 0; i < own.length; i += 2) {
                entry.append(':').append(own[i]).append(own[i + 1] > own[i] + 1 ? "-" + (own[i + 1] - 1) : "");
            }
            all.add(entry);
        });
        return all.toString();
    }

    private static Gtids of(String series, long first, long last) {
        require(first <= last && last < Long.MAX_VALUE);
        return new Gtids(new TreeMap<>(Map.of(series, new long[] {first, last + 1})));
    }

    private long[] edgesOf(String series) {
        return edges.getOrDefault(series, LongArrays.EMPTY_ARRAY);
    }

    /** The rule must keep what only this set has. */
    private Gtids combine(Gtids other, Rule rule) {
        SortedMap<String, long[]> combined = new TreeMap<>(edges);
        other.edges.forEach((series, others) -> {
            long[] kept = combine(edgesOf(series), others, rule);
            combined.compute(series, (_, _) -> kept.length == 0 ? null : kept);
        });
        return new Gtids(combined);
    }

    private static long[] combine(long[] own, long[] others, Rule rule) {
        LongArrayList kept = new LongArrayList(2);
        for (int i = 0, k = 0; i < own.length || k < others.length; ) {
            long edge =
                    Math.min(i < own.length ? own[i] : Long.MAX_VALUE, k < others.length ? others[k] : Long.MAX_VALUE);
            i += i < own.length && own[i] == edge ? 1 : 0;
            k += k < others.length && others[k] == edge ? 1 : 0;
            if (rule.keeps(i % 2 == 1, k % 2 == 1) != (kept.size() % 2 == 1)) {
                kept.add(edge);
            }
        }
        return kept.toLongArray();
    }

    private static void require(boolean wellFormed) {
        if (!wellFormed) {
            throw new IllegalArgumentException("this is no set of GTIDs");
        }
    }
}
