package io.freshet.expr.value;

import io.freshet.core.Versions;
import io.freshet.expr.Resources;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import org.joda.time.DateTimeZone;
import org.joda.time.tz.DateTimeZoneBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The zones that this build's libraries have otherwise than an earlier cluster version had them. With these it computes just what the
 * earlier release does, until the version is raised and the views that use them have been replaced.
 */
public final class EarlierZones {
    private static final String NONE = "-";

    /** Earliest first. */
    static final List<Zone> ALL = Resources.lines(EarlierZones.class, "earlier-zones.txt").stream()
            .filter(line -> !line.startsWith("#"))
            .map(Zone::parse)
            .sorted(Comparator.comparingInt(Zone::lastVersion))
            .toList();

    /** A zone as it was up to a version: its rules as the JDK serializes them, and Joda-Time's file. */
    record Zone(int lastVersion, String name, String encodedRules, String encodedAbbreviations) {
        static Zone parse(String line) {
            String[] words = line.split(" ", -1);
            return new Zone(Integer.parseInt(words[0]), words[1], words[2], words[3]);
        }

        boolean existed() {
            return !encodedRules.equals(NONE);
        }

        ZoneRules rules() {
            try (ObjectInputStream in = new ObjectInputStream(decode(encodedRules))) {
                return (ZoneRules) in.readObject();
            } catch (IOException | ClassNotFoundException e) {
                throw new IllegalStateException("the earlier rules of " + name + " are damaged", e);
            }
        }

        @Nullable
        DateTimeZone abbreviations() {
            try {
                return encodedAbbreviations.equals(NONE)
                        ? null
                        : DateTimeZoneBuilder.readFrom(decode(encodedAbbreviations), name);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private static InputStream decode(String text) {
            return new ByteArrayInputStream(Base64.getDecoder().decode(text));
        }
    }

    private EarlierZones() {}

    /** Run with a release's class path, it prints the lines that the next release needs for the zones that it changes or adds. */
    public static void main(String[] names) throws IOException {
        for (String name : names) {
            System.out.println(lineOf(name, Versions.OF_THIS_BUILD.newest()));
        }
    }

    /** Whether a version has any zone otherwise than this build's newest. */
    public static boolean differAt(int version) {
        return !ALL.isEmpty() && version <= ALL.getLast().lastVersion();
    }

    /** The last version before this one that had any zone otherwise than its successor, or 0. */
    public static int lastChangeBefore(int version) {
        return ALL.stream()
                .mapToInt(Zone::lastVersion)
                .filter(last -> last < version)
                .max()
                .orElse(0);
    }

    /** Whether a later version has a zone that this one lacks. */
    public static boolean areAddedAfter(int version) {
        return ALL.stream().anyMatch(zone -> version <= zone.lastVersion() && !zone.existed());
    }

    /** All that a zone is at a version. */
    public static String lineOf(String name, int version) throws IOException {
        Zone zone = find(name, version);
        ZoneId present = ZoneDatabase.find(Ascii.lower(name), version);
        String contents = zone != null
                ? zone.encodedRules() + " " + zone.encodedAbbreviations()
                : present == null ? NONE + " " + NONE : encode(present.getRules()) + " " + encodeAbbreviationsOf(name);
        return version + " " + name + " " + contents;
    }

    /** Null if the version has the zone as the libraries do. */
    static @Nullable Zone find(String name, int version) {
        for (Zone zone : ALL) {
            if (version <= zone.lastVersion() && zone.name().equalsIgnoreCase(name)) {
                return zone;
            }
        }
        return null;
    }

    private static String encode(ZoneRules rules) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
            out.writeObject(rules);
        }
        return Base64.getEncoder().encodeToString(bytes.toByteArray());
    }

    private static String encodeAbbreviationsOf(String name) throws IOException {
        DateTimeZone zone = DateTimeZone.getProvider().getZone(name);
        try (InputStream file =
                zone == null ? null : DateTimeZoneBuilder.class.getResourceAsStream("data/" + zone.getID())) {
            return file == null ? NONE : Base64.getEncoder().encodeToString(file.readAllBytes());
        }
    }
}
