package io.freshet.e2e;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.domain.ReferencedClassObject;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.freshet.core.codec.Replaces;
import io.freshet.runtime.net.Protocol;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Finds what the product encodes, by reading its classes. */
final class EncodedTypes {
    private static final Set<String> MAKERS = Set.of("Codec", "Protocol", "RecordFile");

    private final JavaClasses product = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.freshet");
    private final Set<Class<?>> encoded = new TreeSet<>(Comparator.comparing(Class::getName));

    /** The types that are given to codecs, and all that they are made of. */
    Set<Class<?>> all() {
        roots().forEach(this::reach);
        return encoded;
    }

    /** The types that are given to codecs. */
    List<Class<?>> roots() {
        return product.stream()
                .flatMap(type -> type.getCodeUnits().stream())
                .filter(EncodedTypes::makesACodec)
                .flatMap(code -> code.getReferencedClassObjects().stream())
                .map(ReferencedClassObject::getValue)
                .<Class<?>>map(JavaClass::reflect)
                .filter(type -> type.isRecord() || type.isEnum() || type.isSealed())
                .toList();
    }

    /** The constants that hold protocols. */
    List<Field> protocols() {
        return product.stream()
                .flatMap(type -> type.getFields().stream())
                .filter(field -> field.getRawType().isEquivalentTo(Protocol.class)
                        && field.getModifiers().contains(JavaModifier.STATIC))
                .map(field -> field.reflect())
                .toList();
    }

    private static boolean makesACodec(JavaCodeUnit code) {
        return code.getCallsFromSelf().stream()
                .anyMatch(call -> MAKERS.contains(call.getTargetOwner().getSimpleName())
                        && call.getTarget().getRawParameterTypes().stream()
                                .anyMatch(type -> type.isEquivalentTo(Class.class)));
    }

    private void reach(Type type) {
        if (type instanceof ParameterizedType generic) {
            for (Type argument : generic.getActualTypeArguments()) {
                reach(argument);
            }
        } else if (type instanceof Class<?> plain
                && (plain.isRecord() || plain.isEnum() || plain.isSealed())
                && encoded.add(plain)) {
            reachParts(plain);
        }
    }

    private void reachParts(Class<?> type) {
        if (type.isAnnotationPresent(Replaces.class)) {
            reach(type.getAnnotation(Replaces.class).value());
        }
        if (type.isRecord()) {
            for (RecordComponent component : type.getRecordComponents()) {
                reach(component.getGenericType());
            }
        } else if (!type.isEnum()) {
            for (Class<?> subtype : type.getPermittedSubclasses()) {
                reach(subtype);
            }
        }
    }
}
