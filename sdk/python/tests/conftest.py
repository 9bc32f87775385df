import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from devnet import VECTORS_FILE, Devnet, run_devnet
from nilvara import Genesis


@pytest.fixture(scope="session")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("network")) as devnet:
        yield devnet


@pytest.fixture
def vectors() -> Any:
    return json.loads(VECTORS_FILE.read_bytes())


@pytest.fixture
def genesis(vectors: Any) -> Genesis:
    return Genesis(vectors["genesis"])


@pytest.fixture(autouse=True)
def set_state_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("NILVARA_STATE_DIRECTORY", str(tmp_path))
