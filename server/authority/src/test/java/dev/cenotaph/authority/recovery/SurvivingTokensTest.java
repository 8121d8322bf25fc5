package dev.cenotaph.authority.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.authority.state.SealKey;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Enrolment;
import dev.cenotaph.authority.state.v1.SavedControls;
import dev.cenotaph.authority.state.v1.TokenChange;
import dev.cenotaph.protocol.MacKey;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.FenceCopyReply;
import dev.cenotaph.protocol.v1.Token;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore on an emptied node, whose configuration is newer than the backup. */
class SurvivingTokensTest {
  private static final Grant FIRST = Grant.of("first", Role.OPERATOR, "first's");
  private static final Grant NOTES = Grant.of("notes-0", Role.NODE, "notes'");

  static final class Uncalled extends Channel {
    @Override
    public <Q, A> ClientCall<Q, A> newCall(MethodDescriptor<Q, A> method, CallOptions options) {
      throw new AssertionError("Only the survey's answer is needed");
    }

    @Override
    public String authority() {
      return "none";
    }
  }

  private Timeline history;
  private Survivors found;
  private NodeConfig config;

  @BeforeEach
  void open(@TempDir Path dir) {
    history = new Timeline(dir);
    found = new Survivors(dir);
    ClusterMap map =
        new ClusterMap(
            Timeline.CLUSTER,
            List.of(
                new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null),
                new StoreSpec("notes", StoreKind.KEY_VALUE, 1, "ledger")),
            List.of(
                new NodeSpec("authority-0", null, 0, "", "a:1", List.of(), dir.toString(), ""),
                new NodeSpec("notes-0", "notes", 0, "", "notes-host:1", List.of(), "", "")));
    config =
        new NodeConfig(1, "authority-0", map, "127.0.0.1", "", List.of(FIRST, NOTES), null, null);
  }

  @AfterEach
  void close() {
    found.close();
    history.close();
  }

  @Test
  void anOperatorsTokenCountsIfADiskOrTheBackupHasItAndNobodyRevokedIt() throws IOException {
    create("dpo");
    history.control(new SealKey(MacKey.newSecret()).adoption().getControlBuilder());
    List<Image> images = found.backup(history).images;
    history.control(
        Control.newBuilder()
            .setRevokeToken(
                TokenChange.newBuilder()
                    .setToken(FIRST.toMessage())
                    .addConfigured(FIRST.toMessage())));
    Token revoked = history.view().controls().saved().getTokenList().getTokens(1);
    SurvivingTokens tokens =
        new SurvivingTokens(config, images, storeWith(revoked, operator("made-up")));

    assertThat(tokens.operator("dpo's")).isEqualTo("dpo");
    for (String secret : List.of("first's", "made-up's", "notes'")) {
      assertThatThrownBy(() -> tokens.operator(secret)).hasMessageContaining("operator's token");
    }
  }

  @Test
  void aNodeThatJoinedAfterTheBackupKeepsItsTokenAndAddress() throws IOException {
    Token madeUp = Grant.of("notes-0", Role.NODE, "made up").toMessage();
    Image state = found.backup(history).images.get(0);

    new SurvivingTokens(config, found.images, storeWith(madeUp)).mergeInto(state);

    SavedControls saved = state.view().controls().saved();
    assertThat(saved.getTokenList().getTokensList())
        .containsExactly(NOTES.toMessage().toBuilder().addStores("ledger").build());
    assertThat(saved.getNewcomersOrThrow("notes")).contains("notes-host:1");
  }

  @Test
  void aNodeThatJoinedEmptyKeepsItsTokenToo() throws IOException {
    Token added = NOTES.toMessage().toBuilder().addStores("ledger").setJoinedEmpty(true).build();
    Image state = found.backup(history).images.get(0);

    new SurvivingTokens(config, found.images, storeWith(added)).mergeInto(state);

    assertThat(state.view().controls().saved().getTokenList().getTokensList())
        .containsExactly(added);
  }

  @Test
  void aTokenThatOnlyAnotherHistoryMadeIsKept() throws IOException {
    Image state = found.disk("a", history).images.get(0);
    create("dpo");

    new SurvivingTokens(config, found.backup(history).images, List.of()).mergeInto(state);

    assertThat(state.view().controls().saved().getTokenList().getTokensList())
        .map(Token::getName)
        .containsExactly("dpo");
  }

  @Test
  void oneStoresRevocationCountsOnlyWithItsSeal() throws IOException {
    history.control(
        Control.newBuilder().setEnrol(Enrolment.newBuilder().setSealKey(MacKey.newSecret())));
    List.of("dpo", "leaver", "third").forEach(this::create);
    List<Image> images = found.backup(history).images;
    history.control(
        Control.newBuilder().setRevokeToken(TokenChange.newBuilder().setToken(operator("leaver"))));
    Token real = history.view().controls().saved().getTokenList().getTokens(1);
    Token madeUp = real.toBuilder().setSha256(operator("dpo").getSha256()).build();
    StoreCopy silent =
        new StoreCopy("notes-0", new Uncalled(), FenceCopyReply.getDefaultInstance());

    SurvivingTokens tokens =
        new SurvivingTokens(config, images, List.of(storeWith(real, madeUp).get(0), silent));

    assertThat(tokens.operator("dpo's")).isEqualTo("dpo");
    assertThatThrownBy(() -> tokens.operator("leaver's")).hasMessageContaining("operator's token");
  }

  @Test
  void theConfigurationsKeyTellsTrueRevocationsIfNoDiskHasOne() throws IOException {
    NodeConfig founded =
        new NodeConfig(
                1,
                config.name(),
                config.cluster(),
                config.bind(),
                "",
                config.grants(),
                null,
                null,
                List.of())
            .withSealKey("secret");
    List.of("dpo", "leaver", "third").forEach(this::create);
    List<Image> images = found.backup(history).images;
    history.control(SealKey.configured(founded).adoption().getControlBuilder());
    history.control(
        Control.newBuilder().setRevokeToken(TokenChange.newBuilder().setToken(operator("leaver"))));
    Token real = history.view().controls().saved().getTokenList().getTokens(1);
    Token madeUp = operator("dpo").toBuilder().setRevokedIn(9).build();

    SurvivingTokens tokens = new SurvivingTokens(founded, images, storeWith(real, madeUp));
    tokens.mergeInto(images.get(0));

    assertThat(tokens.operator("dpo's")).isEqualTo("dpo");
    assertThat(images.get(0).view().controls().saved().getTokenList().getTokensList())
        .filteredOn(SealKey.configured(founded)::revoked)
        .map(Token::getName)
        .containsExactly("leaver");
  }

  @Test
  void aRevocationWithNoSealStopsTheRecoveryUntilTheOperatorRules() throws IOException {
    create("leaver");
    found.backup(history);

    assertThatThrownBy(() -> withUnsealedRevocation().settle(Ruling.NONE))
        .hasMessageContainingAll("ledger-0", "leaver", "--keep-token", "--revoke-doubtful");
    assertThatThrownBy(() -> withUnsealedRevocation().settle(revokingAllBut("laever")))
        .hasMessageContaining("laever is named with --keep-token");
  }

  @Test
  void thatTokenThenWorksOnlyIfItIsKept() throws IOException {
    List.of("dpo", "leaver").forEach(this::create);
    Image state = found.backup(history).images.get(0);
    SurvivingTokens kept = withUnsealedRevocation();
    SurvivingTokens revoked = withUnsealedRevocation();

    assertThat(kept.settle(revokingAllBut("leaver")))
        .singleElement()
        .asString()
        .contains("ledger-0", "leaver");
    assertThat(kept.operator("leaver's")).isEqualTo("leaver");

    revoked.settle(revokingAllBut());
    revoked.mergeInto(state);
    assertThatThrownBy(() -> revoked.operator("leaver's")).hasMessageContaining("operator's token");
    assertThat(state.view().controls().saved().getTokenList().getTokensList())
        .filteredOn(token -> token.getRevokedIn() != 0)
        .map(Token::getName)
        .containsExactly("leaver");
  }

  private SurvivingTokens withUnsealedRevocation() {
    Token revoked = operator("leaver").toBuilder().setRevokedIn(9).build();
    return new SurvivingTokens(config, found.images, storeWith(revoked));
  }

  private static Ruling revokingAllBut(String... kept) {
    return new Ruling(Set.of(), false, Set.of(kept), true);
  }

  private void create(String name) {
    history.control(
        Control.newBuilder().setCreateToken(TokenChange.newBuilder().setToken(operator(name))));
  }

  private static Token operator(String name) {
    return Grant.of(name, Role.OPERATOR, name + "'s").toMessage();
  }

  private List<StoreCopy> storeWith(Token... tokens) {
    FenceCopyReply.Builder status = FenceCopyReply.newBuilder();
    status.getTokenListBuilder().setVersion(9).addAllTokens(List.of(tokens));
    return List.of(new StoreCopy("ledger-0", new Uncalled(), status.build()));
  }
}
