from collections.abc import Iterator
from pathlib import Path

import pytest

from devnet import Devnet, run_devnet


@pytest.fixture(scope="session")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("network")) as devnet:
        yield devnet


@pytest.fixture(autouse=True)
def isolate_payment_journal(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("NILVARA_STATE_DIRECTORY", str(tmp_path))
