package io.freshet.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Collator;
import com.ibm.icu.util.LocaleData;
import com.ibm.icu.util.ULocale;
import io.freshet.core.Hashing;
import io.freshet.core.KeyRange;
import io.freshet.core.Versions;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.value.EarlierZones;
import io.freshet.expr.value.SessionZones;
import io.freshet.runtime.net.Protocol;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** At each cluster version that it speaks, this build must be what every other build of that version is. */
class VersionsTest {
    /** Long enough to take every path through the hash function. */
    private static final int LONGEST_KEY = 100;

    private final SortedSet<String> facts = new TreeSet<>();

    static IntStream versions() {
        return IntStream.rangeClosed(Versions.OF_THIS_BUILD.oldest(), Versions.OF_THIS_BUILD.newest());
    }

    @ParameterizedTest
    @MethodSource("versions")
    void noMessageRecordFunctionOrZoneChangesWithoutANewVersion(int version)
            throws IOException, ReflectiveOperationException {
        EncodedTypes types = new EncodedTypes();
        addShapes(types, version);
        addProtocols(types);
        addMeanings(version);
        addHashing();

        Path kept = Program.ROOT.resolve("testing/e2e/src/test/resources/versions/" + version + ".txt");
        Path present = Files.write(
                Files.createDirectories(Program.ROOT.resolve("target/versions")).resolve(version + ".txt"), facts);
        List<String> released = Files.exists(kept) ? Files.readAllLines(kept) : List.of();
        SortedSet<String> changes = new TreeSet<>();
        released.stream().filter(fact -> !facts.remove(fact)).forEach(fact -> changes.add(fact + " (before)"));
        facts.forEach(fact -> changes.add(fact + " (now)"));
        assertThat(changes)
                .as(
                        "See docs/internals/versions.md. Only if version %d is unreleased, or these are renamings: cp %s %s",
                        version, present, kept)
                .isEmpty();
    }

    private void addShapes(EncodedTypes types, int version) throws ClassNotFoundException {
        List<String> roots = types.roots().stream()
                .map(type -> type.getName().replace("io.freshet.", ""))
                .filter(name -> !name.matches("(sim|bench|checker|worker\\.exchange)\\..*"))
                .toList();
        for (Map.Entry<String, List<String>> shape :
                StoredShapes.of(roots, version).entrySet()) {
            Class<?> type = Class.forName(
                    "io.freshet." + shape.getKey(), false, getClass().getClassLoader());
            // The names show when two fields of one type change places.
            String names = type.isRecord()
                    ? " "
                            + StoredShapes.fieldsOf(type, version).stream()
                                    .map(RecordComponent::getName)
                                    .toList()
                    : "";
            facts.add("shape " + shape.getKey() + " " + String.join(" ", shape.getValue()) + names);
        }
    }

    private void addProtocols(EncodedTypes types) throws IllegalAccessException {
        for (Field constant : types.protocols()) {
            constant.setAccessible(true);
            facts.add("protocol " + ((Protocol<?, ?>) constant.get(null)).id());
        }
    }

    private void addMeanings(int version) throws IOException {
        Builtins.names().stream()
                .filter(name -> versions().noneMatch(later -> later > version && name.endsWith("@" + later)))
                .forEach(name -> facts.add("function " + name + " "
                        + digest(Builtins.declared(name).toString())));
        for (String zone : SessionZones.regions()) {
            String line = EarlierZones.lineOf(zone, version);
            if (!line.endsWith(" - -")) {
                facts.add("zone " + zone + " " + digest(line));
            }
        }
        facts.add("text Unicode %s, CLDR %s, collator %s"
                .formatted(
                        UCharacter.getUnicodeVersion(),
                        LocaleData.getCLDRVersion(),
                        Collator.getInstance(ULocale.ROOT).getVersion()));
    }

    private void addHashing() {
        byte[] key = new byte[LONGEST_KEY];
        long all = 0;
        for (int length = 0; length < key.length; length++) {
            long hash = Hashing.hash(key, 0, length);
            all = Hashing.combine(Hashing.combine(all, hash), KeyRange.indexOf(Hashing.hash(hash), length + 1));
            key[length] = (byte) hash;
        }
        facts.add("hashing " + all);
    }

    private static String digest(String text) {
        return HexFormat.of().toHexDigits((int) Hashing.hash(text.getBytes(UTF_8)));
    }
}
