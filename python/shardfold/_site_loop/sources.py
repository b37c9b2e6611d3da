"""Lists the tensors of `model`, which can wrap the module or the adapter that the cluster stores."""

import sys
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

from shardfold._sharding import Shards, find_group, is_distributed
from shardfold._site_loop.zero import list_module_tensors, select_partitions
from shardfold._tensors import convert_model_errors, is_instance, name_tensors
from shardfold.errors import build_argument_error
from shardfold.views import ModelDescription

if TYPE_CHECKING:
    from torch.distributed import ProcessGroup

# The module and class of each wrapper that prefixes the tensor names, and its attribute for the inner module.
WRAPPERS = (
    ("torch.nn.parallel", "DistributedDataParallel", "module"),
    ("torch.nn.parallel", "DataParallel", "module"),
    ("torch._dynamo", "OptimizedModule", "_orig_mod"),
    ("deepspeed", "DeepSpeedEngine", "module"),
)


class PeftAdapter:
    """The only adapter of a `PeftModel`, with the tensor names of `save_pretrained`."""

    def __init__(self, model: Any, has_embeddings: bool) -> None:
        self._model = model
        self._has_embeddings = has_embeddings
        [self._adapter_name] = model.peft_config

    def state_dict(self) -> dict[str, Any]:
        import peft

        # PEFT would replace each DTensor with an all-gathered copy.
        state = list_module_tensors(self._model)
        shards = {name: item.to_local() if is_distributed(item) else item for name, item in state.items()}
        tensor_by_id = {id(shards[name]): state[name] for name in state}
        adapter = peft.get_peft_model_state_dict(
            self._model, shards, self._adapter_name, save_embedding_layers=self._has_embeddings
        )
        return {name: tensor_by_id.get(id(shard), shard) for name, shard in adapter.items()}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        import peft

        encoders = getattr(self._model, "prompt_encoder", None)
        if encoders and any(is_instance(module, "torch.nn", "Linear") for module in encoders.modules()):
            raise build_argument_error(
                "the adapter's tensor 'prompt_embeddings' is the output of its prompt encoder, so it cannot "
                "be loaded; publish model.prompt_encoder.state_dict(), and pass model.prompt_encoder"
            )
        peft.set_peft_model_state_dict(self._model, dict(state), self._adapter_name)


def list_sources(model: Any) -> list[Any]:
    """Returns the objects of which the cluster can store the tensors, from the innermost to `model`."""
    for module_name, class_name, attribute in WRAPPERS:
        if is_instance(model, module_name, class_name):
            return [*list_sources(getattr(model, attribute)), model]
    if is_instance(model, "peft", "PeftModel") and len(model.peft_config) == 1:
        return [PeftAdapter(model, False), PeftAdapter(model, True), model]
    return [model]


def describe_adapter_remedy(model: Any) -> str | None:
    """A site's second adapter can be private, so the loop does not choose one."""
    model = list_sources(model)[0]
    if not is_instance(model, "peft", "PeftModel"):
        return None
    return (
        f"The model has the adapters {list(model.peft_config)}. To train one, pass "
        "lambda: peft.get_peft_model_state_dict(model, adapter_name=NAME) as the model."
    )


def list_model_tensors(source: Any, uses_masters: bool = False) -> Mapping[str, Any]:
    """`source` is a module, a function that returns tensors, or the tensors.

    `uses_masters` replaces the 16-bit parameters of a DeepSpeed engine with their master weights.
    """
    with convert_model_errors(
        "list the model's tensors",
        "pass a module, its tensors, or a function without arguments that returns them",
    ):
        if hasattr(source, "state_dict"):
            return select_partitions(name_tensors(list_module_tensors(source)), uses_masters)
        return select_partitions(name_tensors(source() if callable(source) else source), uses_masters)


def needs_masters(source: Any, description: ModelDescription) -> bool:
    """Returns whether only the master weights are as wide as a float32 tensor of `description`."""
    if "deepspeed" not in sys.modules:
        return False
    tensors = list_model_tensors(source)
    names = [spec["name"] for spec in description["tensors"] if spec["dtype"] == "F32"]
    names = [name for name in names if getattr(tensors.get(name), "itemsize", None) == 2]
    masters = list_model_tensors(source, uses_masters=True) if names else {}
    return any(name in masters and masters[name].itemsize == 4 for name in names)


def find_site_group(model: Any) -> "ProcessGroup | None":
    """Returns the ranks among which `model` is sharded, if it is."""
    tensors = list_model_tensors(model)
    if not (isinstance(tensors, Shards) and tensors.parts):
        return find_group(tensors)
    import torch.distributed

    return torch.distributed.group.WORLD


def load_state_dict(source: Any, tensors: Mapping[str, Any]) -> None:
    with convert_model_errors(
        "load the model with load_state_dict", "make it accept the result of the model's own state_dict()"
    ):
        source.load_state_dict(tensors)
