// What someone has chosen or typed in a page, and which outlasts a new drawing of it.
"use strict";

// A group's tick stands for the threads that it had when it was made, and its row says how many.
function carryTick(box, again) {
  again.checked = true;
  again.value = box.value;
  one(".name", again.parentElement).textContent = one(".name", box.parentElement).textContent;
}

// Once a tick is gone, its row catches up.
document.addEventListener("change", ({ target }) => {
  if (target.matches("#threads input:not(:checked)")) one("#desk").dataset.version = "";
});

const isEdited = (field) => isField(field) && field.value !== field.defaultValue;
const isToggled = (field) => field.checked !== field.defaultChecked;
const editedCards = () => all("#settings form[id]")
  .filter((form) => all("input, textarea", form).some((field) => isEdited(field) || isToggled(field)));

// The whole form goes over, since its hidden fields say what the editing began from.
function carryCard(form) {
  document.getElementById(form.id)?.replaceWith(form);
  form.closest("details")?.setAttribute("open", "");
}

// A page without scripts sends all its cards as one form. Here each is sent alone, and the rest carried.
function partCards(page) {
  all("[form=cards]", page).forEach((control) => control.removeAttribute("form"));
  return page;
}
