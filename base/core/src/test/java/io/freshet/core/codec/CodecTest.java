package io.freshet.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.freshet.core.Frontier;
import io.freshet.core.Versions;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.jspecify.annotations.Nullable;

class CodecTest {
    sealed interface Tree {}

    enum Color implements Tree {
        @Tag(1)
        RED
    }

    @Tag(2)
    record Leaf(long number, @Nullable String label, Frontier frontier) implements Tree {}

    @Tag(value = 3, formerly = "Fork")
    record Branch(List<Tree> children, Map<String, @Nullable Integer> weights) implements Tree {}

    record Before(int number) {}

    record After(int number, @Nullable String added) {}

    record Later(
            int number, @Since(Integer.MAX_VALUE) @Nullable String added) {}

    enum Shade {
        @Since(Versions.FIRST)
        @Tag(1)
        SPOKEN,
        @Since(Integer.MAX_VALUE)
        @Tag(2)
        UNSPOKEN
    }

    @Replaces(value = SpokenNumber.class, since = Versions.FIRST)
    record Spoken(String text) {}

    record SpokenNumber(int number) implements EarlierForm<Spoken> {
        SpokenNumber(Spoken later) {
            this(Integer.parseInt(later.text));
        }

        @Override
        public Spoken converted() {
            return new Spoken(Integer.toString(number));
        }
    }

    @Replaces(value = UnspokenNumber.class, since = Integer.MAX_VALUE)
    record Unspoken(String text) {}

    record UnspokenNumber(int number) implements EarlierForm<Unspoken> {
        UnspokenNumber(Unspoken later) {
            this(Integer.parseInt(later.text));
        }

        @Override
        public Unspoken converted() {
            return new Unspoken(Integer.toString(number));
        }
    }

    record Befores(List<Before> all) {}

    record Afters(List<After> all) {}

    private static final Codec<Tree> CODEC = Codec.of(Tree.class);

    private static Tree tree(long number) {
        Frontier frontier = Frontier.of("a", 7);
        return new Branch(
                List.of(new Leaf(number, "é", frontier), Color.RED, new Leaf(0, null, frontier)), Map.of("w", -1));
    }

    @Property
    void decodesWhatItEncoded(@ForAll long number) {
        assertThat(CODEC.decode(CODEC.encode(tree(number)))).isEqualTo(tree(number));
    }

    @Example
    void aReplacedRecordIsWrittenUntilTheVersionIsSpokenAndReadForGood() {
        byte[] earlier = Codec.of(Before.class).encode(new Before(7));
        Codec<Unspoken> unspoken = Codec.of(Unspoken.class);
        assertThat(unspoken.encode(new Unspoken("7"))).isEqualTo(earlier);
        assertThatThrownBy(() -> unspoken.encode(new Unspoken("seven")))
                .hasMessageContaining("Unspoken can't be written");

        Codec<Spoken> spoken = Codec.of(Spoken.class);
        assertThat(spoken.decode(earlier)).isEqualTo(new Spoken("7"));
        assertThat(spoken.decode(spoken.encode(new Spoken("seven")))).isEqualTo(new Spoken("seven"));
    }

    @Example
    void writesNothingOfAVersionThatIsNotYetSpoken() {
        Codec<Later> later = Codec.of(Later.class);
        Codec<Before> before = Codec.of(Before.class);
        assertThat(before.decode(later.encode(new Later(1, null)))).isEqualTo(new Before(1));
        assertThat(later.decode(before.encode(new Before(1)))).isEqualTo(new Later(1, null));
        assertThatThrownBy(() -> later.encode(new Later(1, "lost"))).hasMessageContaining("added can't be written");

        Codec<Shade> shades = Codec.of(Shade.class);
        assertThat(shades.decode(shades.encode(Shade.SPOKEN))).isEqualTo(Shade.SPOKEN);
        assertThatThrownBy(() -> shades.encode(Shade.UNSPOKEN)).hasMessageContaining("UNSPOKEN can't be written");
    }

    @Example
    void measuresAValueThatNoArrayCouldHold() {
        Codec<Afters> codec = Codec.of(Afters.class);
        Afters shared = new Afters(Collections.nCopies(10_000, new After(1, "x".repeat(1 << 20))));
        assertThat(codec.lengthUpTo(shared, 5 << 20)).isGreaterThan(5 << 20);
        Afters few = new Afters(shared.all().subList(0, 4));
        assertThat(codec.lengthUpTo(few, 5 << 20)).isEqualTo(codec.encode(few).length);
    }

    @Example
    void keepsItsFormat() {
        assertThat(HexFormat.of().formatHex(Codec.of(After.class).encode(new After(-65, "a"))))
                .isEqualTo("028101040161");
        assertThat(HexFormat.of().formatHex(CODEC.encode(new Branch(List.of(Color.RED), Map.of()))))
                .isEqualTo("0302010100");
    }

    @Example
    void readsFormat2() {
        assertThat(Codec.of(After.class).decode(HexFormat.of().parseHex("028101010161")))
                .isEqualTo(new After(-65, "a"));
        assertThat(CODEC.decode(HexFormat.of().parseHex("e2818601" + "0201" + "c696cc6b" + "00")))
                .isEqualTo(new Branch(List.of(Color.RED), Map.of()));
    }

    @Property
    void skipsAFieldThatItDoesNotKnow(@ForAll @IntRange(min = -1, max = 40_000) int length) {
        After newer = new After(3, length < 0 ? null : "x".repeat(length));
        byte[] bytes = Codec.of(Afters.class).encode(new Afters(List.of(newer, new After(4, "y"))));
        assertThat(Codec.of(Befores.class).decode(bytes).all()).containsExactly(new Before(3), new Before(4));
        assertThat(Codec.of(Afters.class).decode(bytes).all()).startsWith(newer);
    }

    @Example
    void readsRecordsWrittenBeforeAFieldWasAdded() {
        assertThat(Codec.of(After.class).decode(Codec.of(Before.class).encode(new Before(3))))
                .isEqualTo(new After(3, null));
    }

    @Example
    void refusesEveryTruncation() {
        byte[] bytes = CODEC.encode(tree(1));
        for (int length = 0; length < bytes.length; length++) {
            byte[] cut = Arrays.copyOf(bytes, length);
            assertThatThrownBy(() -> CODEC.decode(cut)).isInstanceOf(CodecException.class);
        }
    }

    @Property
    void damageIsReadOrRefusedButBreaksNothing(@ForAll int place, @ForAll byte damage) {
        byte[] bytes = CODEC.encode(tree(1));
        bytes[Math.floorMod(place, bytes.length)] = damage;
        assertThat(catchThrowable(() -> CODEC.decode(bytes))).matches(e -> e == null || e instanceof CodecException);
    }
}
