package io.freshet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Tag;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A codec looks at a field's type only when it first meets one, so a missing or repeated tag could otherwise wait for production. */
class FormatsTest {
    @Test
    void everyCaseOnDiskOrOnTheWireHasATagOfItsOwn() {
        Set<Class<?>> encoded = new EncodedTypes().all();

        assertThat(encoded).extracting(Class::getSimpleName).contains("PeerMessage", "ImagePiece", "Expr", "SqlState");
        encoded.forEach(Codec::of);
        assertThat(encoded.stream().filter(type -> !type.isRecord()).flatMap(FormatsTest::casesOf))
                .filteredOn(each -> !each.isAnnotationPresent(Tag.class))
                .as("cases with no @Tag")
                .isEmpty();
    }

    private static Stream<AnnotatedElement> casesOf(Class<?> type) {
        if (type.isEnum()) {
            return Stream.of(type.getFields()).filter(Field::isEnumConstant).map(AnnotatedElement.class::cast);
        }
        return type.isRecord()
                ? Stream.of(type)
                : Stream.of(type.getPermittedSubclasses()).flatMap(FormatsTest::casesOf);
    }
}
