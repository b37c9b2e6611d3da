"""Lists the tensors of `model`, which can wrap the module or the adapter that the cluster stores."""

import sys
from collections.abc import Collection, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager
from typing import TYPE_CHECKING, Any

from shardfold._sharding import Shards, find_group, is_distributed, select_shards
from shardfold._site_loop.experts import NAMINGS, SeparateExperts, has_stacked_experts
from shardfold._site_loop.zero import list_module_tensors, record_partitions, select_partitions
from shardfold._tensors import convert_model_errors, is_instance, name_tensors
from shardfold.errors import build_argument_error

if TYPE_CHECKING:
    from torch.distributed import ProcessGroup

# The module and class of each wrapper that prefixes the tensor names, and its attribute for the inner module.
WRAPPERS = (
    ("torch.nn.parallel", "DistributedDataParallel", "module"),
    ("torch.nn.parallel", "DataParallel", "module"),
    ("torch._dynamo", "OptimizedModule", "_orig_mod"),
    ("deepspeed", "DeepSpeedEngine", "module"),
)


@contextmanager
def override_attributes(target: object, **values: Any) -> Iterator[None]:
    previous = {name: vars(target)[name] for name in values if name in vars(target)}
    vars(target).update(values)
    try:
        yield
    finally:
        for name in values:
            del vars(target)[name]
        vars(target).update(previous)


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
        config = self._model.peft_config[self._adapter_name]
        is_table = config.peft_type in ("PROMPT_TUNING", "PREFIX_TUNING") and not self._has_encoder_layers()
        # PEFT would look up all rows of the prompt's parameter, which copies it and fails on a shard.
        prompt = shards.get(f"prompt_encoder.{self._adapter_name}.embedding.weight") if is_table else None
        methods = {} if prompt is None else {"get_prompt_embedding_to_save": lambda _: prompt}
        with override_attributes(self._model, **methods):
            adapter = peft.get_peft_model_state_dict(
                self._model, shards, self._adapter_name, save_embedding_layers=self._has_embeddings
            )
        return {name: tensor_by_id.get(id(shard), shard) for name, shard in adapter.items()}

    def _has_encoder_layers(self) -> bool:
        encoders = getattr(self._model, "prompt_encoder", None)
        return bool(encoders and any(is_instance(item, "torch.nn", "Linear") for item in encoders.modules()))

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        import peft

        if self._has_encoder_layers():
            raise build_argument_error(
                "the adapter's tensor 'prompt_embeddings' is the output of its prompt encoder, so it cannot "
                "be loaded; publish model.prompt_encoder.state_dict(), and pass model.prompt_encoder"
            )
        peft.set_peft_model_state_dict(self._model, dict(state), self._adapter_name)


class SavedTensors:
    """A model of transformers without the constant tensors that its `save_pretrained` leaves out."""

    def __init__(self, model: Any) -> None:
        self._model = model

    def __call__(self) -> dict[str, Any]:
        tensors = list_module_tensors(self._model)
        return {name: tensors[name] for name in tensors if name not in self._model._keys_to_ignore_on_save}


def list_sources(model: Any) -> list[Any]:
    """Returns the objects of which the cluster can store the tensors, from the innermost to `model`."""
    for module_name, class_name, attribute in WRAPPERS:
        if is_instance(model, module_name, class_name):
            return [*list_sources(getattr(model, attribute)), model]
    if is_instance(model, "peft", "PeftModel") and len(model.peft_config) == 1:
        return [PeftAdapter(model, False), PeftAdapter(model, True), model]
    if is_instance(model, "torch.nn", "Module") and getattr(model, "_keys_to_ignore_on_save", None):
        return [model, SavedTensors(model)]
    if is_instance(model, "transformers.modeling_utils", "PreTrainedModel") and has_stacked_experts(model):
        return [model, *(SeparateExperts(model, naming) for naming in NAMINGS)]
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


def convert_listing_errors() -> AbstractContextManager[None]:
    return convert_model_errors(
        "list the model's tensors",
        "pass a module, its tensors, or a function without arguments that returns them",
    )


def list_source_tensors(source: Any) -> Mapping[str, Any]:
    """`source` is a module, a function that returns tensors, or the tensors."""
    with convert_listing_errors():
        if hasattr(source, "state_dict"):
            return name_tensors(list_module_tensors(source))
        tensors = name_tensors(source() if callable(source) else source)
        record_partitions(tensors.values() if "deepspeed" in sys.modules else ())
        return tensors


def list_model_tensors(source: Any, master_names: Collection[str] = ()) -> Mapping[str, Any]:
    """Has this rank's part of DeepSpeed's parameters, and for `master_names` of their master weights."""
    with convert_listing_errors():
        tensors = select_partitions(list_source_tensors(source), master_names)
        return source.split_shards(select_shards(tensors)) if isinstance(source, SeparateExperts) else tensors


def list_local_names(source: Any, tensors: Mapping[str, Any]) -> dict[str, list[str]]:
    """Maps each name of `tensors`, from `list_source_tensors`, to its names in `list_model_tensors`."""
    is_split = isinstance(source, SeparateExperts)
    return {name: source.list_names(name, tensor) if is_split else [name] for name, tensor in tensors.items()}


def find_site_group(model: Any) -> "ProcessGroup | None":
    """Returns the ranks among which `model` is sharded, if it is."""
    tensors = list_model_tensors(model)
    if not (isinstance(tensors, Shards) and tensors.parts):
        return find_group(tensors)
    import torch.distributed

    return torch.distributed.group.WORLD


def load_state_dict(source: Any, tensors: Mapping[str, Any], has_frozen: bool) -> None:
    remedy = "make it accept the result of the model's own state_dict()"
    if has_frozen:
        remedy += ", or pass skip_frozen=True if the site has the frozen tensors, such as quantized layers"
    with convert_model_errors("load the model with load_state_dict", remedy):
        source.load_state_dict(tensors)
