package dev.cenotaph.authority.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What keeps the wrong subject from being erased while the cluster is still at level 4. */
@Timeout(60)
class BeforeTheUpgradeTest {
  @Test
  void aHoldThatWouldBeMergedWithAnotherIsRefused(@TempDir Path folder) throws Exception {
    try (ApiFixture api = new ApiFixture(folder, 4)) {
      api.post("/v1/holds", "{'subject': 'ann', 'reason': 'Case 1'}");

      ApiFixture.Answer twin = api.post("/v1/holds", "{'subject': 'ann', 'reason': 'Case 1'}");

      assertThat(twin.status()).isEqualTo(409);
      assertThat(twin.text()).contains("another reason");
      assertThat(api.post("/v1/holds", "{'subject': 'ann', 'reason': 'Case 2'}").status())
          .isEqualTo(201);
    }
  }

  @Test
  void aListIsRemembered(@TempDir Path folder) throws Exception {
    try (ApiFixture api = new ApiFixture(folder, 4)) {
      String list = "{'subjects': ['ann'], 'list_key': 'k'}";
      api.post("/v1/erasures/check", list);
      api.post("/v1/erasures", "{'subject': 'ann'}");
      ApiFixture.STORES.forEach(store -> api.confirm(store, 1));
      api.post("/v1/subjects/ann/reopen", "");

      assertThat(
              api.post("/v1/erasures/check", list)
                  .json()
                  .at("/reopened/0/since_first_check")
                  .asBoolean())
          .isTrue();
    }
  }
}
