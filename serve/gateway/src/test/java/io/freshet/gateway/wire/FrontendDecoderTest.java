package io.freshet.gateway.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class FrontendDecoderTest {
    private static ByteBuf message(char type, String body) {
        return message(type, body.getBytes(ISO_8859_1));
    }

    private static ByteBuf message(char type, byte[] body) {
        return Unpooled.buffer().writeByte(type).writeInt(body.length + 4).writeBytes(body);
    }

    private static List<Frontend> decode(boolean authenticated, int pieceBytes, ByteBuf... input) {
        FrontendDecoder decoder = new FrontendDecoder();
        if (authenticated) {
            decoder.authenticated();
        }
        EmbeddedChannel channel = new EmbeddedChannel(decoder);
        ByteBuf all = Unpooled.wrappedBuffer(input);
        while (all.isReadable()) {
            channel.writeInbound(all.readBytes(Math.min(pieceBytes, all.readableBytes())));
        }
        List<Frontend> messages = new ArrayList<>();
        channel.inboundMessages().forEach(message -> messages.add((Frontend) message));
        channel.finishAndReleaseAll();
        return messages;
    }

    @Property(tries = 20)
    void readsMessagesHoweverTheyAreCut(@ForAll @IntRange(min = 1, max = 40) int pieceBytes) {
        assertThat(decode(true, pieceBytes, message('Q', "SELECT 1\0"), message('E', "p\0\0\0\0\7"), message('S', "")))
                .containsExactly(new Frontend.Query("SELECT 1"), new Frontend.Execute("p", 7), new Frontend.Sync());
    }

    @Test
    void skipsAMessageThatIsTooLongAndGoesOn() {
        List<Frontend> messages =
                decode(true, 1 << 20, message('Q', new byte[FrontendDecoder.MAX_MESSAGE_BYTES + 1]), message('S', ""));
        Frontend.Refused refused = (Frontend.Refused) messages.getFirst();
        assertThat(refused.error().state()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
        assertThat(refused.simple()).isTrue();
        assertThat(messages).endsWith(new Frontend.Sync()).hasSize(2);
    }

    @Test
    void passesCopyDataOnBeforeItsMessageIsWhole() {
        ByteBuf start =
                Unpooled.buffer().writeByte('d').writeInt(Integer.MAX_VALUE).writeZero(100);
        assertThat(decode(true, 1000, start))
                .singleElement()
                .satisfies(
                        data -> assertThat(((Frontend.CopyData) data).bytes()).hasSize(100));
    }

    @Test
    void refusesTextThatIsNotUtf8() {
        Frontend.Refused refused = (Frontend.Refused)
                decode(true, 100, message('Q', "SELECT '\351'\0")).getFirst();
        assertThat(refused.error().state()).isEqualTo(SqlState.CHARACTER_NOT_IN_REPERTOIRE);
    }

    @Test
    void holdsLittleForAStranger() {
        assertThat(decode(false, 100, Unpooled.buffer().writeInt(1 << 20)))
                .hasOnlyElementsOfType(Frontend.Garbled.class);
    }

    @Property
    void anyBodyGivesOneMessageAndKeepsTheStreamInStep(
            @ForAll @IntRange(max = 10) int type, @ForAll @Size(max = 40) byte[] body) {
        assertThat(decode(true, 7, message("QPBDECHScfF".charAt(type), body), message('X', "")))
                .hasSize(2)
                .endsWith(new Frontend.Terminate());
    }

    @Property
    void nothingFollowsGarbage(@ForAll boolean authenticated, @ForAll @Size(min = 1, max = 200) byte[] input) {
        List<Frontend> messages = decode(authenticated, 5, Unpooled.wrappedBuffer(input));
        assertThat(messages.subList(0, Math.max(0, messages.size() - 1))).noneMatch(Frontend.Garbled.class::isInstance);
    }
}
